# A data server that did not answer blocked for 5 minutes

- **Found by:** independent model testers, clients and connectors.
- **Symptom:** One request without an answer ended `tokenize` after 300 s. A job stayed `running`, and blamed its workers. Retries after 503 lasted
  1.6 to 3.1 s instead of 5 s.
- **Cause:** aiohttp's only default is a total of 300 s, which is above the stall timeout, and was not retried. The retries were counted, not timed.
- **Fix:** A request fails after 15 s without a byte, and is repeated. Retries fill their window.
- **Cost:** A server that needs more than 15 s for every first byte is now unavailable. A slow transfer no longer has a limit. An unreachable server
  is reported about 3 s later.
- **Tests:** `tests/data/test_transient_faults.py`.
