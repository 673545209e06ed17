# A child of an adopted pin stayed suspect

- **Found by:** an independent model tester, restores (`adopted_pin_suspects_child`).
- **Symptom:** A pin returned after the job had trained past it with equal digests. After a quarantine, no `verify` cleared a job that had resumed from it.
- **Cause:** The pin had the commit time of the lost history.
- **Fix:** If the history has a later row with the pin's digest, the pin gets its time.
- **Cost:** Exports and children from before the pin's return stay suspect. A page of `CommittedDigests` holds whole rows.
- **Test:** `test_a_verification_ends_the_suspicion_of_an_adopted_pin` in `tests/simulation/test_adopted_steps.py`.
