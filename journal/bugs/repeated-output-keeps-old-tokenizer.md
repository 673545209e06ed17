# A repeated `submit --wait --output` kept another job's tokenizer

**Found by** an independent model tester, clients: `repeated_output_keeps_old_tokenizer`.

**Symptom.** After a chat template had been corrected, the command succeeded, but `model/`, which another job starts from, kept the old one.

**Cause.** The [comparison with a new export](repeated-submit-refused-by-child.md) covered only the weights.

**Fix.** It covers every file of either export but the ancestors. Any difference refuses the command.

**Cost.** Such a `model/` is also refused if an earlier release wrote its small files differently.

**Test.** `tests/outputs/test_repeated_output.py`.
