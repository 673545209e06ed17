"""The training loop of one rank. `torch_baseline.py` starts it through torchrun."""

import json
import os
import resource
import sys
import time
from argparse import Namespace
from functools import partial
from typing import Any

import torch
import torch.distributed as dist
from transformers import AutoConfig

from torch_peer.checkpoint import CHECKPOINTERS
from torch_peer.options import parse_arguments
from torch_peer.shared_trainer import SharedTrainer
from torch_peer.trainer import Trainer

ATTENTION_BACKWARD = "aten::_scaled_dot_product_flash_attention_for_cpu_backward"
ATTENTION_FORWARD = ATTENTION_BACKWARD.removesuffix("_backward")
OVERRIDES = torch.library.Library("aten", "IMPL")


def call_with_mkl(kernel: Any, *arguments: Any, **keywords: Any) -> Any:
    """Call the dispatcher's `kernel` with oneDNN's fp32 matmul disabled."""
    torch.backends.mkldnn.matmul.fp32_precision = "ieee"
    result = kernel.call_boxed(*arguments, **keywords)
    torch.backends.mkldnn.matmul.fp32_precision = "bf16"
    return result


def select_onednn_matmul() -> None:
    """Request bf16 math, which oneDNN computes in fp32 on CPUs without AMX; verify that."""
    torch.backends.mkldnn.matmul.fp32_precision = "bf16"
    matrix = torch.randn(512, 512)
    error = (matrix @ matrix - matrix.double() @ matrix.double()).abs().max().item()
    if error > 1e-2:
        raise SystemExit(f"--matmul onednn is not fp32 on this CPU: absolute error {error}")
    # Attention multiplies small tiles, for which MKL is faster.
    for name in (ATTENTION_FORWARD, ATTENTION_BACKWARD):
        kernel = partial(call_with_mkl, torch.library.get_kernel(name, "CPU"))
        OVERRIDES.impl(name, kernel, "CPU", with_keyset=True)


def initialize_process(options: Namespace) -> None:
    """Pin this rank to its cores and connect it to the other ranks."""
    cores = sorted(os.sched_getaffinity(0))
    thread_count = len(cores) // options.ranks
    os.sched_setaffinity(0, cores[int(os.environ["LOCAL_RANK"]) * thread_count :][:thread_count])
    torch.set_num_threads(thread_count)
    if options.matmul == "onednn":
        select_onednn_matmul()
    # The torchrun store outlives a restart: a prefix hides the previous ranks' gloo addresses.
    store, rank, world_size = next(dist.rendezvous("env://"))
    store = dist.PrefixStore(os.environ["TORCHELASTIC_RESTART_COUNT"], store)
    dist.init_process_group("gloo", store=store, rank=rank, world_size=world_size)


def create_trainer(options: Namespace, config: Any) -> Any:
    """Return the trainer of `--layout`."""
    if options.layout == "shared":
        return SharedTrainer(options, config)
    if options.layout != "deepspeed":
        return Trainer(options, config)
    from torch_peer.deepspeed_trainer import DeepSpeedTrainer

    return DeepSpeedTrainer(options, config)


def run_steps(trainer: Trainer, vocabulary_size: int) -> list[float]:
    """Train on random tokens up to `--steps` and return each step's duration in seconds."""
    options = trainer.options
    durations = []
    checkpointer = CHECKPOINTERS[options.checkpoint](trainer)
    shape = (options.global_batch, options.sequence_length + 1)
    for step in range(checkpointer.load_step() + 1, options.steps + 1):
        start_time = time.time()
        generator = torch.Generator().manual_seed(step)
        trainer.compute_gradients(torch.randint(vocabulary_size, shape, generator=generator))
        norm = trainer.clip_gradients()
        gradient_time = time.time()
        checkpointer.release_state()
        trainer.update_parameters()
        checkpointer.save_step(step)
        dist.barrier()
        durations.append(time.time() - start_time)
        if dist.get_rank() == 0:
            times = f"start={start_time:.2f} gradient={gradient_time:.2f} end={time.time():.2f}"
            print(f"step={step} gradient_norm={norm:.5f} {times}", file=sys.stderr, flush=True)
    checkpointer.wait_for_saves()
    return durations


def main() -> None:
    options = parse_arguments(__doc__)
    initialize_process(options)
    config = AutoConfig.from_pretrained(options.config)
    trainer = create_trainer(options, config)
    durations = run_steps(trainer, config.vocab_size)
    peak_rss = [0.0] * dist.get_world_size()
    dist.all_gather_object(peak_rss, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20)
    if dist.get_rank() == 0 and len(durations) > 1:
        seconds = sum(durations[1:]) / (len(durations) - 1)
        token_rate = options.global_batch * options.sequence_length / seconds
        result = {
            "tokens_per_second": round(token_rate, 1),
            "model_tflops": round(token_rate * trainer.stage.flops_per_token / 1e12, 3),
            "peak_rss_gib": [round(value, 2) for value in peak_rss],
            "step_seconds": [round(value, 2) for value in durations],
        }
        print(json.dumps(result), flush=True)
    dist.barrier()
    os._exit(0)  # Skip process group teardown, which hung in a run with --checkpoint async.


if __name__ == "__main__":
    main()
