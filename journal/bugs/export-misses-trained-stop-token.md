# An export lacked the stop token that its job had trained

**Found by.** An independent model tester, clients.

**Symptom.** `generate` never stopped if the template printed the token through a variable such as `eot_token`, after plain text, or if only `tokenizer_config.json` declared it.
Templates in a table by name ended even a job on plain text with a `TypeError`.

**Cause.** Submission derived the special and added tokens from the files, where `tokenize` takes them from Transformers.

**Fix.** Both use the tokenizer as Transformers has loaded it, and the second derivation is deleted. A table of templates is read like a list.

**Test.** `tests/data/test_chat_masks.py`.
