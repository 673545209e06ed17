"""The precisions in which a job can compute its matrix products."""

from enum import StrEnum


class Precision(StrEnum):
    """The format of the operands of matrix products. The values are those of the job file."""

    FLOAT32 = "fp32"
    BFLOAT16 = "bf16"
    INT8 = "int8"
