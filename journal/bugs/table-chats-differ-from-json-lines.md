# Chats in Parquet and Arrow files gave other tokens than in JSON Lines

- **Found by:** an independent model tester, connectors.
- **Symptom:** Each tool call was trained with the arguments of all other tools, as nulls. Values of Arrow's JSON type were trained as escaped strings,
  or refused as having no role.
- **Cause:** Rows were used as `to_pylist` returns them. Only the top level of a message lost its nulls.
- **Fix:** `data/tables.py` decodes each row by its schema: null struct fields are absent, JSON values are parsed, and maps are objects.
- **Limit:** A struct column has already lost an argument that really was null, the order of keys, and whether 3.0 was 3. Two different sets of
  records give the same file, so no reader can restore them. The manual recommends the JSON type.
- **Tests:** `tests/data/test_chat_masks.py::test_tables_give_the_tokens_of_json_lines`.
