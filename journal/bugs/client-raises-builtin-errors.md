# `Client` raised built-in errors for an invalid token or `ca_file`

- **Found by:** an independent model tester, clients: `client_raises_builtin_errors`.
- **Symptom:** A token with a newline gave a `ValueError` whose message had the token. A byte-order mark, or an absent or invalid
  `ca_file`, gave other errors than the documented `InputError`.
- **Cause:** Only the CLI checked these values.
- **Fix:** The constructor and the CLI share `check_token` and `create_tls_context`.
- **Cost:** None.
- **Test:** `tests/controller/test_client_arguments.py`.
