"""Detection of flipped bits and of cores that miscompute (docs/promises.md)."""
