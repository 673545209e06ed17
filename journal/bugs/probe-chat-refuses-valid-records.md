# A template that requires a system message refused every chat

**Found by.** An independent model tester, clients.

**Symptom.** Every record was refused as having no end-of-turn token. This was a regression of the checked masks.

**Cause.** The terminators come from a built-in chat, which had no system message and only string contents, and which such a template does not print.

**Fix.** The built-in chat is the first of four variants that the template prints: with or without a system message, and with strings or content parts.

**Test.** `tests/data/test_chat_masks.py`.
