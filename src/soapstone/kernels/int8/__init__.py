"""Matrix products whose operands are rotated and quantized to int8 in blocks."""
