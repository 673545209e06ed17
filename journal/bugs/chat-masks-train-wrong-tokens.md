# `tokenize --chat` trained the wrong tokens

- **Found by:** independent model testers, connectors and models.
- **Symptom:** Without a message, a reply that ended with a special token, or whose terminator was not special, had no trained end. Tool results
  were targets under DeepSeek's template. A list of content parts was trained as an empty reply, a null content as `None`, and a reply with
  `"weight": 0` like any other. Reasoning under `reasoning` or `thinking` was dropped. Tool calls were refused under Mistral's and OLMo 3's templates.
- **Cause:** A reply's span came from rendering another chat, with a placeholder, and its end from the flag `special`. Nothing checked the span.
  Messages were not normalized as Transformers does it, and generation blocks were ignored.
- **Fix:** Markers locate every string in the record's own rendering. Each reply's targets must contain its text and its terminator, and no other
  message's text, or the record is refused. [The design](../chat-masks.md) has the options and measurements.
- **Cost:** No time. Records whose text the template loses, and templates that end no reply, are now refused.
- **Tests:** `tests/data/test_chat_masks.py`.
