# A closing token hid the end of a chat's turn

**Found by.** An independent model tester, clients.

**Symptom.** With a template that ends a reply with `</answer><|im_end|>`, both added tokens, `tokenize --chat` masked `<|im_end|>`, so a model never learned to stop.

**Cause.** The terminator was the first added token after a reply's text.

**Fix.** If every reply is followed by EOS, or by the token that ends a user's turn, that token is the terminator. Taking the last added token of the common ending was
rejected: a template that always appends a generation prompt would then train the next turn's header.

**Test.** `tests/data/test_chat_masks.py`, template `closing_token`.
