# Files trained in another format than they had

**Found by** an independent model tester, data: `data/question_mark_hides_index`, `data/wider_dtype_accepted` and
`data/old_pickle_trained_as_tokens`.

**How it showed.** In the directory `dedup?/`, a Megatron index was ignored and documents got other boundaries. An int64 file trained as
uint8, as `239, 0, 0, 0, ...`. `corpus/*` trained a `meta.pkl` of protocol 3 as tokens. Each exited with 0.

**Cause.** Three recognizers that were too narrow. The test for a URL's query looked for `?` in local paths too. The dtype check needed more
than an eighth of nonzero tokens, which is exactly what int64 gives, and skipped files under 4,096 tokens. Only pickle protocols 4 and 5 had a signature.

**Fix.** Only an HTTP URL has a query. The dtype check reads the head as integers of each wider size, and refuses if all their upper halves are 0
while at least 8, and a quarter, are not 0. Lowering the threshold, as the report suggested, would have missed uint32 ids above 255 read as
uint8. Pickles of protocols 2 and 3 have signatures, and a `.pkl` file that ends with the STOP opcode is a pickle in any protocol. The report's
"`\x80\x03` and a final dot" under any name has 24 fixed bits, too few for a corpus of 100,000 files.

**Cost.** None measured. A started job's files are not checked for their dtype again. One below a `?` now finds its index, so `train` refuses it as changed.

**Test.** `tests/data/test_format_detection.py`.
