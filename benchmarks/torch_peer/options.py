"""The command line, shared by the launcher and the ranks."""

import argparse
from pathlib import Path


def parse_arguments(description: str | None) -> argparse.Namespace:
    """Parse `sys.argv`. Tuning is off by default; journal/pytorch-baseline.md has its gains."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument_group("job").add_argument
    add("--config", type=Path, required=True, help="path of a Hugging Face config.json")
    add("--global-batch", type=int, default=32)
    add("--sequence-length", type=int, default=512)
    add("--steps", type=int, default=3)
    add("--precision", choices=["fp32", "bf16"], default="fp32")

    add = parser.add_argument_group("machines").add_argument
    add("--ranks", type=int, default=1, help="processes on each machine")
    add("--machine-count", type=int, default=1)
    add("--machine-index", type=int, default=0)
    add("--master-address", metavar="HOST:PORT", help="machine 0; required for several machines")
    add("--interface", default="lo", help="network interface that reaches the other machines")
    add("--max-restarts", type=int, default=0, help="restarts of all ranks after a failure")

    add = parser.add_argument_group("parallelism").add_argument
    add("--stages", type=int, default=1, help="1F1B pipeline stages; the other ranks are replicas")
    layouts = ["ddp", "zero", "fsdp2", "hsdp", "deepspeed", "shared"]
    add("--layout", choices=layouts, default="ddp", help="of the replicas; deepspeed is ZeRO-3")
    add("--reshard", action="store_true", help="fsdp2, hsdp: reshard after forward and backward")
    add("--micro-batch", type=int, default=2)
    add("--recompute", action="store_true", help="recompute block activations in backward")

    add = parser.add_argument_group("tuning").add_argument
    add("--compile", action="store_true", help="compile each block and the loss")
    add("--fuse", action="store_true", help="one matmul for query, key and value, one for gate, up")
    add("--loss-chunk", type=int, help="tokens per chunk of linear_cross_entropy")
    add("--matmul", choices=["mkl", "onednn"], default="mkl", help="library for fp32 matmul")
    add("--mkl-shim", action="store_true", help="make MKL select its Intel kernels on any CPU")
    add("--preload", action="append", default=[], metavar="LIBRARY", help="such as an allocator")
    add("--huge-pages", action="store_true", help="transparent huge pages for large tensors")

    add = parser.add_argument_group("checkpoints after every step").add_argument
    add("--checkpoint", choices=["none", "sync", "async", "direct"], default="none")
    add("--checkpoint-directory", type=Path, default=Path("checkpoints"))
    add("--copies", type=int, choices=[1, 2], default=2)

    options = parser.parse_args()
    rank_count = options.ranks * options.machine_count
    if options.machine_count > 1 and options.master_address is None:
        parser.error(f"--machine-count {options.machine_count} requires --master-address")
    if rank_count % options.stages:
        parser.error(f"--stages {options.stages} does not divide the rank count {rank_count}")
    options.replica_count = rank_count // options.stages
    options.sharded = options.layout in ("fsdp2", "hsdp")
    options.micro_batch_count, remainder = divmod(
        options.global_batch, options.micro_batch * options.replica_count
    )
    if remainder:
        parser.error(
            f"--global-batch {options.global_batch} is not a multiple of "
            f"--micro-batch {options.micro_batch} x {options.replica_count} replicas"
        )
    if options.layout == "zero" and options.checkpoint in ("sync", "async"):
        parser.error(f"--layout zero does not support --checkpoint {options.checkpoint}")
    is_plain = options.stages == 1 and options.checkpoint == "none"
    if options.layout in ("deepspeed", "shared") and not is_plain:
        parser.error(f"--layout {options.layout} supports neither --stages nor --checkpoint")
    if options.layout == "shared" and options.machine_count > 1:
        parser.error(f"--layout shared needs one machine, got {options.machine_count}")
    return options
