"""Matrix products of packed operands: rotated 8-bit integers, or bfloat16 pairs."""
