# An exported tokenizer did not load, or gave other ids in Transformers 4.57

**Found by** an independent model tester, clients: `exported_tokenizer_class`.

**How it showed.** An `auto_map` to custom code was exported without its module. In 4.57, an unknown class raised, and a
`tokenizer.json` alone got Llama's class and a new BOS.

**Cause.** Files stayed unchanged if Transformers 5 read them alike, and that version falls back to its generic class.

**Fix.** The export names the generic class in these cases, and drops the `auto_map`. A comparison of 244 small exports
(seven families, two kinds of tokenizer, nine settings) in 4.57.6 showed two more causes, now fixed: 4.57 replaces a
byte-level prefix space with its own default, and it runs `tokenizer.json` where version 5 rebuilds the pipeline.

Exports with other ids in 4.57 fell from 162 of 248 to 2 of 244; the other four are now refused as ambiguous. The two
name `GPT2Tokenizer` for a vocabulary without its default `<|endoftext|>`, which 4.57 adds, as it does for their sources.

**Cost.** More exports have a rewritten tokenizer, Llama 2's among them. Jobs that were stored earlier keep their stored files.

**Test.** `test_an_export_states_what_transformers_4_would_guess` and the next one, in
`tests/models/test_export_tokenizer.py`. CI has no 4.57, so they check the files.
