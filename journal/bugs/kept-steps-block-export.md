# A job's kept steps blocked its export

- **Found by:** an independent model tester, core.
- **Symptom:** With 64 kept steps, 32 of `keep_steps` and 4 resumed jobs, `export` exited 2 with "has the maximum of 100 pins".
- **Cause:** `add_pin` counted the controller's pins against the limit of users' pins. So did the listing of stored steps after a
  restore.
- **Fix:** Both use `has_pin_capacity`, which omits kept steps and backups, and counts origins apart.
- **Cost:** A record can have 301 pins, which `tests/controller/metadata/test_size_limits.py` writes.
- **Test:** `tests/simulation/test_pin_limits.py`.
