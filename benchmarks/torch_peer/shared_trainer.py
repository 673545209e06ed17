"""Data parallelism on one machine through shared memory, which needs no collective of tensors.

Each rank computes with its own copy of the weights, in the job's precision. It adds its gradients
to one shared float32 buffer, and runs AdamW on a part of the shared float32 weights.
"""

import fcntl
import os
from argparse import Namespace
from functools import partial
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor

from torch_peer.model import Stage


class SharedMemoryTrainer:
    """Has the methods of `Trainer` that `rank.run_steps` calls."""

    def __init__(self, options: Namespace, config: Any) -> None:
        self.options = options
        self.stage = Stage(config, 0, options)
        self._parameters = list(self.stage.parameters())
        sizes = [parameter.numel() for parameter in self._parameters]
        paths = [f"/proc/{os.getpid()}/fd/{os.memfd_create('state')}"]
        dist.broadcast_object_list(paths)
        self._file = os.open(paths[0], os.O_RDWR)
        weights, self._gradients = torch.from_file(paths[0], True, 2 * sum(sizes)).chunk(2)
        self._weights = weights.split(sizes)
        for index, gradient in enumerate(self._gradients.split(sizes)):
            parameter = self._parameters[index]
            self._weights[index].copy_(parameter.data.flatten())
            if options.precision == "bf16":
                parameter.data = parameter.data.bfloat16()
            parameter.register_post_accumulate_grad_hook(partial(self._add, index, gradient))
        self._part = weights.chunk(options.ranks)[dist.get_rank()]
        self._part_gradient = self._gradients.chunk(options.ranks)[dist.get_rank()]
        self._part.grad = self._part_gradient
        self._optimizer: Any = torch.optim.AdamW([self._part], lr=1e-4, fused=True)

    def _add(self, index: int, total: Tensor, parameter: Any) -> None:
        fcntl.lockf(self._file, fcntl.LOCK_EX, 1, index)
        add_gradient(total, parameter.grad.reshape(-1))
        fcntl.lockf(self._file, fcntl.LOCK_UN, 1, index)
        parameter.grad = None

    def compute_gradients(self, tokens: Tensor) -> None:
        """Add this rank's part of the mean gradient of the global batch `tokens`."""
        options = self.options
        for batch in tokens.chunk(options.ranks)[dist.get_rank()].split(options.micro_batch):
            loss = self.stage(batch[:, :-1].contiguous(), batch[:, 1:].contiguous())
            (loss * (len(batch) / len(tokens))).backward()
        dist.barrier()

    def clip_gradients(self) -> float:
        """Clip to norm 1 and return the norm before."""
        squared_norm = torch.stack([part @ part for part in self._part_gradient.split(2**22)]).sum()
        dist.all_reduce(squared_norm)
        self._optimizer.grad_scale = squared_norm.sqrt().clamp(min=1.0)
        return squared_norm.sqrt().item()

    def update_parameters(self) -> None:
        """Apply the gradients and clear them."""
        self._optimizer.step()
        self._part_gradient.zero_()
        dist.barrier()
        for parameter, weights in zip(self._parameters, self._weights, strict=True):
            parameter.data.copy_(weights.view_as(parameter))


@torch.compile(dynamic=True)
def add_gradient(total: Tensor, gradient: Tensor) -> None:
    """Add without the float32 copy of `gradient` that the eager operator makes."""
    total.add_(gradient)
