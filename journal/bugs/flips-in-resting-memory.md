# One flipped bit in an activation, token, rotary table or initial weight was committed

**Found by.** Known from reading (K5); promises.md listed it as not detected.

**How it showed.** With a failpoint that flips one bit, the step completed with another digest than the reference's.

**Cause.** Only weights, moments and gradients had checksums.

**Fix.** `ActivationCheck` adds each written view's checksum to a sum and subtracts it after the buffer's last read; the
sums must be zero before the step's barrier. A sent activation carries its checksum. A pass that changes a read declares
`modifies_first_read`. Samples, micro-batches, cached document boundaries, rotary tables and each piece of an imported
state have checksums too. The files of `init_from` already had block checksums.

**Rejected or failed.** One miscomputed result stays open, and with it a flip in a kernel's packed operands or output
while that kernel runs. The cheap check of a product compares its row sums with the product of the left operand and the
right one's row sums. It is not exact: for a random 512 x 2,048 x 2,048 float32 product, with the check in float64,
rounding alone moved a row sum by up to 0.002, and 34% of all one-bit flips of a result are smaller than that. The exact
check is a second computation, which `verify` offers. No packed operand rests in memory: each kernel call packs
into its threads' scratch, and overwriting all scratch before every pass changes no digest. Checksums of packed operands inside
the running kernel were not tried, since its partial sums and output would stay unguarded.

**Cost and limits.** CPU time of a step of 2 layers of width 1,024 on one busy core, best of four: 1.20 s with the
activations' checksums and 1.16 s without. For the tests' tiny model the difference was below the noise. A rotary table
is computed twice.

**Tests.** `tests/runtime/test_bit_flips.py`, `tests/runtime/test_import_exchange.py::test_each_element_is_read_once`;
the open part is `tests/known_issues/test_runtime.py`. With each comparison removed in turn, all of its tests failed.
The worker's call of the initial state's comparison had no test, and now has one in `test_import_exchange.py`.
Nor had the second computation of a rotary table, which now has one too.
