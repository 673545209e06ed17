# A rewritten tokenizer padded on the other side

**Found by** an independent model tester, clients: `export_changes_padding_side`.

**Symptom.** A Llama 2 tokenizer pads on the left, and its export padded on the right, which breaks batched `generate`.

**Cause.** The side is a default of the class, which the export had replaced with the generic one.

**Fix.** The side is part of what submission compares, and a rewritten tokenizer states it.

**Cost.** None.

**Test.** `tests/models/test_export_tokenizer.py::test_no_class_of_transformers_4_changes_the_enclosing_ids`.
