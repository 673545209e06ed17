# A GPT-2 export with another attention scale had other logits in 4.57

**Found by** an independent model tester, clients: `gpt2_export_differs_in_4_57`.

**Symptom.** With `scale_attn_by_inverse_layer_idx`, Transformers 4.57 gave a loss of 6.912 for the job's 6.852. `scale_attn_weights = false` differed too.

**Cause.** Its default attention ignores both keys.

**Fix.** Such an export has `"_attn_implementation": "eager"`. Version 4.57 obeys it, unlike the key without the underscore, and then gave the
job's loss. Version 5 ignores it, and is right anyway.

Another tester (`gpt2_reexport_blocks_child`) found that a repeated export then blocked an earlier release's job with that `init_from`.
A resume now ignores the key if its stored config lacks it (`tests/models/test_export_tokenizer.py`).

**Cost.** 4.57 runs these models with its eager attention.

**Test.** `tests/models/test_export_config.py::test_gpt2_selects_the_attention_that_applies_its_scaling`.
