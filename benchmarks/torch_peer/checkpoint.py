"""Durable checkpoints of every step: torch.distributed.checkpoint, or direct writes from memory.

All copies are files under one directory. On several machines, a local directory omits the network
transfer of the second copy, which favors the baseline; loading requires a shared directory.
"""

import ctypes
import json
import mmap
import os
import shutil
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch import Tensor
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict

from torch_peer.trainer import Trainer, get_local_tensor


class Checkpointer:
    """The interface of the training loop. This base class saves nothing."""

    def __init__(self, trainer: Trainer) -> None:
        self.trainer = trainer
        self.directory = trainer.options.checkpoint_directory
        self.pending_saves: list[Future[Any]] = []

    def load_step(self) -> int:
        """Load the newest complete checkpoint and return its step, or 0 if there is none."""
        return 0

    def save_step(self, step: int) -> None:
        """Start to save the state after `step`."""

    def release_state(self) -> None:
        """Return when the optimizer may modify the state."""

    def wait_for_saves(self) -> None:
        """Return when the last save is durable on all ranks."""
        while self.pending_saves:
            self.pending_saves.pop().result()
        dist.barrier()


class DistributedCheckpointer(Checkpointer):
    """`dcp.save` or `dcp.async_save` with fsync, once for each copy."""

    def __init__(self, trainer: Trainer) -> None:
        super().__init__(trainer)
        self.groups = [dist.new_group() for _ in range(trainer.options.copies)]
        self.state_key = f"stage{trainer.stage_index}"

    def get_state(self) -> dict[str, Any]:
        """Return this rank's state dictionary."""
        weights, moments = get_state_dict(self.trainer.model, self.trainer.optimizer)
        return {self.state_key: {"model_state_dict": weights, "optim_state_dict": moments}}

    def load_step(self) -> int:
        paths = sorted(self.directory.glob("step*/.metadata"))
        if not paths:
            return 0
        state = self.get_state()
        dcp.load(state, checkpoint_id=paths[-1].parent)
        set_state_dict(self.trainer.model, self.trainer.optimizer, **state[self.state_key])
        return int(paths[-1].parent.name[4:12])

    def save_step(self, step: int) -> None:
        self.wait_for_saves()
        state = self.get_state()
        for copy, group in enumerate(self.groups):
            expired = self.directory / f"step{step - 2:08d}-copy{copy}"
            if os.environ["LOCAL_RANK"] == "0":
                shutil.rmtree(expired, ignore_errors=True)  # Machines may share the directory.
            path = self.directory / f"step{step:08d}-copy{copy}"
            writer = dcp.FileSystemWriter(path, sync_files=True)
            if self.trainer.options.checkpoint == "sync":
                dcp.save(state, storage_writer=writer, process_group=group)
            else:
                future: Any = dcp.async_save(state, storage_writer=writer, process_group=group)
                self.pending_saves.append(future)


def get_memory(address: int, byte_count: int) -> memoryview:
    """Return a writable view of `byte_count` bytes at `address`."""
    return memoryview((ctypes.c_char * byte_count).from_address(address))


def write_tensors(path: Path, tensors: dict[str, Tensor], step: int) -> None:
    """Overwrite `path` with the pages of `tensors`, then replace its index file, both durably."""
    offsets = {}
    file_offset = 0
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT, 0o600)
    for name, tensor in tensors.items():
        padding = tensor.data_ptr() % mmap.PAGESIZE
        byte_count = -(-(padding + tensor.nbytes) // mmap.PAGESIZE) * mmap.PAGESIZE
        if os.write(descriptor, get_memory(tensor.data_ptr() - padding, byte_count)) != byte_count:
            raise OSError(f"{path}: short write of tensor {name}, {byte_count} bytes")
        offsets[name] = file_offset + padding
        file_offset += byte_count
    os.fdatasync(descriptor)
    os.close(descriptor)
    with path.with_suffix(".partial").open("w") as file:
        json.dump({"step": step, "offsets": offsets}, file)
        file.flush()
        os.fsync(file.fileno())
    path.with_suffix(".partial").replace(path.with_suffix(".json"))
    descriptor = os.open(path.parent, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


class DirectCheckpointer(Checkpointer):
    """O_DIRECT writes from the live tensors, during the next step's forward and backward passes.

    The state is constant until the next update, so there is no staging copy, serialization or
    checksum. Odd and even steps overwrite separate files. Loading requires the same layout.
    """

    def __init__(self, trainer: Trainer) -> None:
        super().__init__(trainer)
        self.directory.mkdir(parents=True, exist_ok=True)
        self.pool = ThreadPoolExecutor(trainer.options.copies)
        options = trainer.options
        optimizer = trainer.get_local_optimizer()
        optimized = set(optimizer.param_groups[0]["params"])
        shard_index = trainer.replica_index if options.sharded else 0
        # ddp replicas hold the same state, so each saves a share. Other layouts partition it.
        writer_count = options.replica_count if options.layout == "ddp" else 1
        loads = [0] * writer_count
        self.tensors: dict[str, Tensor] = {}
        self.saved_tensors: dict[str, Tensor] = {}
        for name, parameter in trainer.stage.named_parameters():
            state = {"weight": parameter}
            if parameter in optimized:
                moments = {key: torch.zeros_like(parameter) for key in ("exp_avg", "exp_avg_sq")}
                optimizer.state[parameter] = moments | {"step": torch.zeros(())}
                state |= optimizer.state[parameter]
            prefix = f"stage{trainer.stage_index}.shard{shard_index}.{name}"
            tensors = {f"{prefix}.{key}": get_local_tensor(value) for key, value in state.items()}
            self.tensors |= tensors
            writer_index = loads.index(min(loads))
            loads[writer_index] += parameter.numel()
            if parameter in optimized and writer_index == trainer.replica_index % writer_count:
                self.saved_tensors |= tensors

    def load_step(self) -> int:
        locations: dict[int, dict[str, tuple[Path, int]]] = {}
        ranks: dict[int, set[str]] = {}
        for path in self.directory.glob("rank*.json"):
            index = json.loads(path.read_text())
            ranks.setdefault(index["step"], set()).add(path.name.split("-")[0])
            for name, offset in index["offsets"].items():
                locations.setdefault(index["step"], {})[name] = (path.with_suffix(".bin"), offset)
        step = max((s for s in ranks if len(ranks[s]) == dist.get_world_size()), default=0)
        for name, tensor in self.tensors.items() if step else []:
            path, offset = locations[step][name]
            with path.open("rb") as file:
                file.seek(offset)
                file.readinto(get_memory(tensor.data_ptr(), tensor.nbytes))
        return step

    def save_step(self, step: int) -> None:
        for copy in range(self.trainer.options.copies):
            path = self.directory / f"rank{dist.get_rank()}-slot{step % 2}-copy{copy}.bin"
            self.pending_saves.append(
                self.pool.submit(write_tensors, path, self.saved_tensors, step)
            )

    def release_state(self) -> None:
        self.wait_for_saves()


CHECKPOINTERS = {
    "none": Checkpointer,
    "sync": DistributedCheckpointer,
    "async": DistributedCheckpointer,
    "direct": DirectCheckpointer,
}
