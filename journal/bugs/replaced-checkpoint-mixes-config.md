# A replaced `init_from` gave the old config with the new weights

- **Found by:** a model developer, from a lead of an independent model tester, clients.
- **Symptom:** A `latest` link moved after submission had read the config, and before it hashed the first shard. The job had both.
  A replacement between two shards was already refused.
- **Cause:** Only the weights were read again after hashing.
- **Fix:** `freeze_model` also reads the config and the generation config again, and refuses a difference.
- **Cost:** Two more small reads.
- **Test:** `tests/jobs/test_replaced_checkpoint.py`.
