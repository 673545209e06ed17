"""One optimizer step with DeepSpeed ZeRO-3, which is installed separately."""

from argparse import Namespace
from typing import Any

import deepspeed
import torch
import torch.distributed as dist
from torch import Tensor

from torch_peer.model import Stage


class DeepSpeedTrainer:
    """The methods of `Trainer` that the training loop calls."""

    def __init__(self, options: Namespace, config: Any) -> None:
        self.options = options
        self.stage = Stage(config, 0, options)
        settings = {
            "train_micro_batch_size_per_gpu": options.micro_batch,
            "gradient_accumulation_steps": options.micro_batch_count,
            "gradient_clipping": 1.0,
            "bf16": {"enabled": options.precision == "bf16"},
            # The default buckets and cache hold several GB, which small machines do not have.
            "zero_optimization": {
                "stage": 3,
                "reduce_bucket_size": 50_000_000,
                "stage3_max_live_parameters": 200_000_000,
                "stage3_max_reuse_distance": 200_000_000,
            },
        }
        optimizer = torch.optim.AdamW(self.stage.parameters(), lr=1e-4, fused=True)
        self.engine, *_ = deepspeed.initialize(
            model=self.stage, optimizer=optimizer, config=settings
        )

    def compute_gradients(self, tokens: Tensor) -> None:
        """Run the global batch `tokens`. The engine updates after its last micro-batch."""
        own_tokens = tokens.chunk(self.options.replica_count)[dist.get_rank()]
        for batch in own_tokens.split(self.options.micro_batch):
            self.engine.backward(self.engine(batch[:, :-1].contiguous(), batch[:, 1:].contiguous()))
            self.engine.step()

    def clip_gradients(self) -> float:
        """Return the norm by which the engine has clipped."""
        return float(self.engine.get_global_grad_norm())

    def update_parameters(self) -> None:
        """Do nothing: `compute_gradients` has applied the update."""
