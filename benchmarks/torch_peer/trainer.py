"""One optimizer step on a mesh of replicas x pipeline stages."""

from argparse import Namespace
from contextlib import nullcontext
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.pipelining import PipelineStage, Schedule1F1B
from torch.distributed.tensor import DTensor

from torch_peer.model import Stage


def get_local_tensor(tensor: Any) -> Tensor:
    """Return this rank's part of `tensor`, without a copy."""
    return (tensor.to_local() if isinstance(tensor, DTensor) else tensor).detach()


class Trainer:
    """This rank's stage, its optimizer and its process groups."""

    def __init__(self, options: Namespace, config: Any) -> None:
        self.options = options
        self.replica_index, self.stage_index = divmod(dist.get_rank(), options.stages)
        group_count = 2 if options.layout == "hsdp" else 1
        shape = (group_count, options.replica_count // group_count, options.stages)
        self.mesh = init_device_mesh("cpu", shape, mesh_dim_names=("group", "replica", "stage"))
        self.stage = Stage(config, self.stage_index, options)
        self.model = self.replicate_stage()
        self.optimizer = self.create_optimizer()
        self.tied_group = None
        if options.stages > 1:
            self.schedule = self.create_schedule(config.hidden_size)
            if config.tie_word_embeddings:
                pairs = self.mesh.mesh.flatten(0, 1)[:, [0, -1]].tolist()
                self.tied_group, _ = dist.new_subgroups_by_enumeration(pairs)

    def replicate_stage(self) -> Any:
        """Wrap the stage for data parallelism."""
        options = self.options
        if options.sharded:
            mesh = self.mesh[("group", "replica") if options.layout == "hsdp" else "replica"]
            dtype = torch.bfloat16 if options.precision == "bf16" else None
            policy = MixedPrecisionPolicy(dtype, torch.float32)
            for module in [*self.stage.blocks, self.stage]:
                reshard = options.reshard and module is not self.stage
                fully_shard(module, mesh=mesh, mp_policy=policy, reshard_after_forward=reshard)
        elif options.replica_count > 1:
            return nn.parallel.DistributedDataParallel(
                self.stage,
                process_group=self.mesh.get_group("replica"),
                gradient_as_bucket_view=True,
                forward_sync_buffers=False,
                init_sync=False,
            )
        return self.stage

    def create_schedule(self, hidden_size: int) -> Schedule1F1B:
        """Return the 1F1B schedule. Shapes are explicit, because their inference fails with DDP."""
        options = self.options
        tokens = torch.empty(options.micro_batch, options.sequence_length, dtype=torch.int64)
        dtype = torch.bfloat16 if options.sharded and options.precision == "bf16" else torch.float32
        hidden = torch.empty(*tokens.shape, hidden_size, dtype=dtype, requires_grad=True)
        stage = PipelineStage(
            *(self.model, self.stage_index, options.stages, torch.device("cpu")),
            input_args=hidden if self.stage_index else tokens,
            output_args=torch.empty((), requires_grad=True) if self.stage.head else hidden,
            group=self.mesh.get_group("stage"),
        )
        return Schedule1F1B(stage, options.micro_batch_count, loss_fn=lambda loss, _: loss)

    def create_optimizer(self) -> Any:
        """Return fused AdamW, partitioned over the replicas if the layout is `zero`."""
        parameters = list(self.stage.parameters())
        if self.options.layout != "zero":
            return torch.optim.AdamW(parameters, lr=1e-4, fused=True)
        group = self.mesh.get_group("replica")
        return ZeroRedundancyOptimizer(
            parameters,
            torch.optim.AdamW,
            group,
            parameters_as_bucket_view=True,
            lr=1e-4,
            fused=True,
        )

    def compute_gradients(self, tokens: Tensor) -> None:
        """Compute the mean gradient of the global batch `tokens`."""
        options = self.options
        model = self.model
        tokens = tokens.chunk(options.replica_count)[self.replica_index]
        inputs = tokens[:, :-1].contiguous()
        targets = tokens[:, 1:].contiguous()
        if options.stages > 1:
            arguments = [] if self.stage_index else [inputs]
            self.schedule.step(*arguments, targets=targets, target=targets, return_outputs=False)
            return
        batches = zip(
            inputs.split(options.micro_batch), targets.split(options.micro_batch), strict=True
        )
        for index, batch in enumerate(batches, 1):
            last = index == options.micro_batch_count
            if options.sharded and not options.reshard:
                model.set_requires_gradient_sync(last)
                model.set_reshard_after_backward(last)
            with nullcontext() if last or model is self.stage else model.no_sync():
                (model(*batch) / options.micro_batch_count).backward()

    def clip_gradients(self) -> float:
        """Sum the gradients of a tied embedding, clip to norm 1 and return the norm before."""
        stage = self.stage
        duplicate = None
        if self.tied_group is not None:
            tied_module: Any = stage.embedding or stage.head
            dist.all_reduce(get_local_tensor(tied_module.weight.grad), group=self.tied_group)
            duplicate = tied_module.weight if stage.head else None
        gradients = [
            get_local_tensor(p.grad).flatten() for p in stage.parameters() if p is not duplicate
        ]
        # A dot product is threaded and vectorized, unlike the CPU kernel of get_total_norm.
        squared_norm = torch.stack([gradient @ gradient for gradient in gradients]).sum()
        dist.all_reduce(squared_norm, group=self.mesh.get_group("stage"))
        if self.options.sharded:
            dist.all_reduce(squared_norm, group=self.mesh.get_group("replica"))
        norm = squared_norm.sqrt()
        # Fused AdamW divides by grad_scale, which saves a pass over the gradients.
        self.get_local_optimizer().grad_scale = norm.clamp(min=1.0)
        return norm.item()

    def get_local_optimizer(self) -> Any:
        """Return the AdamW instance that holds this rank's moments."""
        return self.optimizer.optim if self.options.layout == "zero" else self.optimizer

    def update_parameters(self) -> None:
        """Apply the gradients and release them."""
        self.optimizer.step()
        self.optimizer.zero_grad()
