# A proxy's error ended the failover, and a mistyped address gave a traceback

- **Found by:** an independent model tester, clients.
- **Symptom:** Status 502 from the proxy of a dead controller ended a command, although the next address was active. `127.0.0..1` gave a traceback.
- **Cause:** Only 503 led to the next address. The host's labels were first checked inside urllib3.
- **Fix:** 502 and 504 count as 503 does, as a request that may have applied. `parse_address` refuses an invalid label.
- **Tests:** `tests/client/test_http.py::test_a_gateway_error_leads_to_the_next_address`, and `tests/client/test_arguments.py`.
