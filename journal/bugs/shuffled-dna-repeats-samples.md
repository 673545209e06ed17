# A resume on shuffled DNA repeated samples

**Found by** an independent model tester, clients: `shuffled_dna_repeats_samples`.

**Symptom.** A shuffled copy of a corpus with four ids was accepted as new data, and 36 of 80 samples trained twice in one epoch.

**Cause.** An [excerpt](shuffled-corpus-repeats-samples.md) with fewer than 8 distinct ids counted as padding, so the file had no hashes.

**Fix.** An excerpt also counts if it has 32 distinct sequences of 8 tokens.

**Cost.** None.

**Test.** `tests/jobs/test_reordered_tokens.py::test_shuffled_documents_of_few_ids_are_recognized`.

**Later.** [One rule](../resume-rules.md) has replaced this mechanism and its tests.
