"""A dropless mixture of experts with grouped products of static shapes."""

from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional


class GatherRows(torch.autograd.Function):
    """`rows[sources]`. Its gradient gathers the rows `targets`, and needs no atomic additions."""

    @staticmethod
    def forward(context: Any, rows: Tensor, sources: Tensor, targets: Tensor) -> Tensor:
        context.save_for_backward(targets)
        return rows[sources]

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor, None, None]:
        (targets,) = context.saved_tensors
        terms = [gradient[column] for column in targets.unbind(1)]
        return sum(terms[1:], terms[0]), None, None


class GroupedExperts(nn.Module):
    """The sparse block of a qwen3_moe layer, without the balancing loss."""

    def __init__(self, block: Any) -> None:
        super().__init__()
        self.router = block.gate.weight
        self.top_k = block.gate.top_k
        self.is_normalized = block.gate.norm_topk_prob
        self.gate_up = block.experts.gate_up_proj
        self.down = block.experts.down_proj
        self.activation = block.experts.act_fn

    def forward(self, hidden: Tensor) -> Tensor:
        tokens = hidden.flatten(0, 1)
        logits = functional.linear(tokens, self.router)
        weights, experts = logits.float().softmax(-1).topk(self.top_k)
        if self.is_normalized:
            weights = weights / weights.sum(-1, keepdim=True)
        sorted_experts, order = experts.flatten().sort(stable=True)
        inverse = order.argsort()
        indices = torch.arange(len(self.router))
        offsets = torch.searchsorted(sorted_experts, indices, right=True, out_int32=True)

        def multiply(rows: Tensor, matrices: Tensor) -> Tensor:
            operands = rows.to(logits.dtype), matrices.to(logits.dtype).mT
            return functional.grouped_mm(*operands, offs=offsets)

        rows = GatherRows.apply(tokens, order // self.top_k, inverse.view(-1, self.top_k))
        gate, up = multiply(rows, self.gate_up).chunk(2, -1)
        row_weights = GatherRows.apply(weights.view(-1, 1), order, inverse[:, None])
        rows = multiply(self.activation(gate) * up * row_weights, self.down)
        terms = GatherRows.apply(rows, inverse, order[:, None]).unflatten(0, (-1, self.top_k))
        first, *others = terms.unbind(1)
        return sum(others, first).view_as(hidden)
