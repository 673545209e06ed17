"""The sparse MLP of qwen3_moe as two grouped products, without the balancing loss."""

from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional


class _Scatter(torch.autograd.Function):
    """Copy token `tokens[i]` to row i. With each token's `rows`, no direction needs atomics."""

    @staticmethod
    def forward(context: Any, values: Tensor, tokens: Tensor, rows: Tensor) -> Tensor:
        context.save_for_backward(rows)
        return values[tokens]

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> Any:
        return gradients[0][context.saved_tensors[0]].sum(1), None, None


class _Combine(torch.autograd.Function):
    """Sum the `rows` of each token: the transpose of `_Scatter`."""

    @staticmethod
    def forward(context: Any, values: Tensor, tokens: Tensor, rows: Tensor) -> Tensor:
        context.save_for_backward(tokens)
        return values[rows].sum(1)

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> Any:
        return gradients[0][context.saved_tensors[0]], None, None


class GroupedExperts(nn.Module):
    """The experts of `block`. The gate precedes the down product, whose output is not saved."""

    def __init__(self, block: Any) -> None:
        super().__init__()
        self.router = block.gate.weight
        self.top_k = block.gate.top_k
        self.gate_up = block.experts.gate_up_proj
        self.down = block.experts.down_proj

    def forward(self, hidden: Tensor) -> Tensor:
        source = hidden.flatten(0, 1)
        logits, experts = functional.linear(source, self.router).float().topk(self.top_k)
        sorted_experts, order = experts.flatten().sort(stable=True)
        stops = torch.arange(1, len(self.router) + 1)
        offsets = torch.searchsorted(sorted_experts, stops, out_int32=True)
        indices = order // self.top_k, order.argsort().view(-1, self.top_k)
        inputs = _Scatter.apply(source, *indices)
        gate, up = functional.grouped_mm(inputs, self.gate_up.mT, offs=offsets).chunk(2, -1)
        gates = logits.softmax(-1).flatten()[order, None]
        product = (functional.silu(gate) * up * gates).to(inputs.dtype)
        terms = functional.grouped_mm(product, self.down.mT, offs=offsets)
        return _Combine.apply(terms, *indices).view_as(hidden)
