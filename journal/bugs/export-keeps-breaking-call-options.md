# `return_dict` and `output_attentions` broke an export

**Found by** an independent model tester, clients, without a script.

**Symptom.** With `return_dict = false`, the exported model's forward pass failed in Transformers 5. With `output_attentions = true`
and `attn_implementation = "sdpa"`, it did not load.

**Cause.** Training ignores these keys, and the export copied them.

**Fix.** The export omits those two values.

**Cost.** A caller that needs attention weights passes `output_attentions` itself.

**Test.** `tests/models/test_export_call_options.py`.
