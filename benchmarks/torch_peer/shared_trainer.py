"""One optimizer step of processes on one machine that share their weights and gradient sums.

It replaces gloo's all-reduce and broadcast, which take seconds for a sparse model. The model runs
on weights of the job's precision, and each rank updates a part of the float32 master weights.
"""

import fcntl
import functools
import os
from argparse import Namespace
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor

from torch_peer.model import Stage


def open_shared_file() -> str:
    """Return the path of a new memory file of rank 0, which all ranks must request together."""
    paths = [f"/proc/{os.getpid()}/fd/{os.memfd_create('torch-peer')}"]
    dist.broadcast_object_list(paths)
    return paths[0]


@torch.compile(dynamic=True)
def add_values(sums: Tensor, values: Tensor) -> None:
    """Add `values` without the float32 copy that the eager operator makes of bfloat16."""
    sums.add_(values)


class SharedTrainer:
    """The methods of `Trainer` that the training loop calls."""

    def __init__(self, options: Namespace, config: Any) -> None:
        self.options = options
        self.stage = Stage(config, 0, options)
        parameters = list(self.stage.parameters())
        sizes = [parameter.numel() for parameter in parameters]
        dtype = torch.bfloat16 if options.precision == "bf16" else torch.float32
        weights, sums = (
            torch.from_file(open_shared_file(), shared=True, size=sum(sizes), dtype=element)
            for element in (dtype, torch.float32)
        )
        self.locks = os.open(open_shared_file(), os.O_RDWR)
        for parameter, shared, total in zip(
            parameters, weights.split(sizes), sums.split(sizes), strict=True
        ):
            shared.copy_(parameter.detach().flatten())
            parameter.data = shared.view_as(parameter)
            parameter.register_post_accumulate_grad_hook(
                functools.partial(self.add_gradient, total)
            )
        self.weights = weights.chunk(options.ranks)[dist.get_rank()]
        self.sums = sums.chunk(options.ranks)[dist.get_rank()]
        self.master_weights = self.weights.float()
        self.master_weights.grad = self.sums
        self.optimizer: Any = torch.optim.AdamW([self.master_weights], lr=1e-4, fused=True)
        dist.barrier()

    def add_gradient(self, total: Tensor, parameter: Any) -> None:
        """Move the gradient of `parameter` to `total`. Each rank starts on another locked part."""
        count = self.options.ranks
        parts = list(zip(total.chunk(count), parameter.grad.flatten().chunk(count), strict=True))
        for sums, values in parts[dist.get_rank() :] + parts[: dist.get_rank()]:
            fcntl.lockf(self.locks, fcntl.LOCK_EX, 1, sums.storage_offset())
            add_values(sums.detach(), values.detach())
            fcntl.lockf(self.locks, fcntl.LOCK_UN, 1, sums.storage_offset())
        parameter.grad = None

    def compute_gradients(self, tokens: Tensor) -> None:
        """Compute the mean gradient of the global batch `tokens`."""
        options = self.options
        for batch in tokens.chunk(options.ranks)[dist.get_rank()].split(options.micro_batch):
            loss = self.stage(batch[:, :-1].contiguous(), batch[:, 1:].contiguous())
            (loss * options.micro_batch / options.global_batch).backward()
        dist.barrier()

    def clip_gradients(self) -> float:
        """Clip to norm 1 and return the norm before."""
        squared_norm = self.sums @ self.sums
        dist.all_reduce(squared_norm)
        self.optimizer.grad_scale = squared_norm.sqrt().clamp(min=1.0)
        return squared_norm.sqrt().item()

    def update_parameters(self) -> None:
        """Apply this rank's gradients and clear them. The training loop's barrier follows."""
        self.optimizer.step()
        self.weights.copy_(self.master_weights)
        self.sums.zero_()
