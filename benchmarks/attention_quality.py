"""The gradient error that attention's precision alone causes in a pretrained model.

    python benchmarks/attention_quality.py HuggingFaceTB/SmolLM2-135M-Instruct book.txt

Transformers computes everything else in float32, and its own attention is the baseline.
"""

import argparse
import os
import statistics
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import torch
import transformers

from soapstone.graph.dimension import build_head_dimension
from soapstone.kernels.attention import causal
from soapstone.kernels.attention.blocks import AttentionProblem
from soapstone.spec.precision import Precision


class KernelAttention(torch.autograd.Function):
    """Soapstone's attention kernels on matrices with one row for each token."""

    @staticmethod
    def forward(context: Any, problem: AttentionProblem, *inputs: torch.Tensor) -> torch.Tensor:
        """Return the output for the query, key and value."""
        query, key, value = (tensor.detach().numpy() for tensor in inputs)
        output = np.empty_like(query)
        log_sums = np.empty_like(query[:, :: problem.head_size])
        causal.compute_attention(problem, query, key, value, output, log_sums)
        context.saved = problem, (query, key, value), output, log_sums
        return torch.from_numpy(output)

    @staticmethod
    def backward(context: Any, *output_gradients: torch.Tensor) -> Any:
        """Return the gradients of the query, key and value."""
        problem, inputs, output, log_sums = context.saved
        gradient = output_gradients[0].contiguous().numpy()
        deltas = np.empty_like(log_sums)
        causal.compute_deltas(output, gradient, deltas, problem.precision)
        group_heads = inputs[0].shape[1] // inputs[1].shape[1]
        merge_counts = build_head_dimension("heads", 1, group_heads, 1).root.merge_counts
        results = [np.empty_like(array) for array in (*inputs, output, output, output)]
        causal.compute_attention_gradients(
            problem, merge_counts, *inputs, gradient, log_sums, deltas, *results
        )
        return None, *map(torch.from_numpy, results[:3])


def apply_attention(precision: Precision, _: Any, *inputs: Any, **options: Any) -> Any:
    """Implement Transformers' attention interface for one sample."""
    row_count, head_size = inputs[0].shape[2:]
    scale = options.get("scaling") or head_size**-0.5
    problem = AttentionProblem(
        np.array([0, row_count]), range(row_count), head_size, scale, None, precision=precision
    )
    matrices = [tensor[0].transpose(0, 1).flatten(1).contiguous() for tensor in inputs[:3]]
    return KernelAttention.apply(problem, *matrices).view(1, row_count, -1, head_size), None


def compute_gradients(model: Any, implementation: str, batch: torch.Tensor) -> list[torch.Tensor]:
    """Return the gradient of each matrix."""
    model.set_attn_implementation(implementation)
    model.zero_grad()
    for sample in batch.split(1):
        model(sample, labels=sample, use_cache=False).loss.backward()
    return [parameter.grad.flatten() for parameter in model.parameters() if parameter.ndim == 2]


def main() -> None:
    """Print the cosine of the whole gradient and the median error of a matrix, for each batch."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model")
    parser.add_argument("text", type=Path)
    parser.add_argument("--batches", type=int, default=3)
    parser.add_argument("--samples", type=int, default=2)
    parser.add_argument("--length", type=int, default=512)
    parser.add_argument("--precisions", type=Precision, nargs="+", default=["bf16", "int8"])
    arguments = parser.parse_args()
    torch.set_num_threads(len(os.sched_getaffinity(0)))
    model = transformers.AutoModelForCausalLM.from_pretrained(arguments.model, dtype=torch.float32)
    shape = arguments.batches, arguments.samples, arguments.length
    token_count = int(np.prod(shape))
    tokenizer = transformers.AutoTokenizer.from_pretrained(arguments.model)
    tokens = tokenizer(arguments.text.read_text()[: 10 * token_count]).input_ids[:token_count]
    for index, batch in enumerate(torch.tensor(tokens).view(shape)):
        expected = compute_gradients(model, "sdpa", batch)
        for precision in arguments.precisions:
            name = f"soapstone_{precision}"
            transformers.AttentionInterface.register(name, partial(apply_attention, precision))
            pairs = list(zip(compute_gradients(model, name, batch), expected, strict=True))
            products = sum((both := torch.stack(pair).double()) @ both.T for pair in pairs)
            cosine = products[0, 1] / (products[0, 0] * products[1, 1]).sqrt()
            error = statistics.median((left - right).norm() / right.norm() for left, right in pairs)
            print(f"batch {index} {precision}: cosine {cosine:.5f}, matrix error {error:.2%}")


if __name__ == "__main__":
    main()
