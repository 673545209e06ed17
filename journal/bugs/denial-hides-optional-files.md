# A period of 403 responses hid a checkpoint's tokenizer

- **Found by:** an independent model tester, clients: `forbidden_response_drops_tokenizer`.
- **Symptom:** The server of `init_from` began to deny every request after the weights had been read. `submit` succeeded without a
  warning, and exports had no tokenizer. Chat templates, an export's ancestors and a token file's index could be lost likewise,
  also through 410 or a deleted directory.
- **Cause:** A denied file counted as absent if an absent sibling was denied too, which also holds while everything is denied.
- **Fix:** `list_existing_files` requests an absent file again after a file that is known to exist has answered, so one outage
  cannot cover both requests. A denied listing, and a checkpoint without any tokenizer file, get the same check.
- **Incomplete at first:** Another tester showed that one 404 for `additional_chat_templates/` dropped those. An empty listing is now repeated too.
- **Rejected:** Refusing every 403: a bucket that may not be listed has no other response for an absent file. For that reason, a
  server that denies both requests and both siblings, but serves the known file in between, is still taken for such a bucket.
- **Cost:** Each absent optional file is requested twice, with one more status request for each group of them.
- **Test:** `tests/jobs/test_denied_requests.py`.
