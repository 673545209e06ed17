"""The precisions that a job can train in."""

from enum import StrEnum


class Precision(StrEnum):
    """The type of the operands of a job's matrix products. Weights and moments stay float32."""

    FLOAT32 = "fp32"
    BFLOAT16 = "bf16"
    INT8 = "int8"
