# A command ignored a SIGTERM or Ctrl-C that arrived during an import

- **Found by:** an independent model tester, clients, on 77115ddf.
- **Symptom:** `reference` lost 3 of 172 signals at random times in its first 0.12 s, and trained to its end. `train` did so during its import of TensorBoard.
- **Cause:** The signal became one `KeyboardInterrupt`. An extension module's initialization discards exceptions, and so do finalizers.
- **Fix:** Inside an import, the handler sends the signal again after 20 ms instead of raising, for up to 5 s. An interrupt that a finalizer drops is sent again too.
- **Rejected:** A flag for the loops to poll needs a check in every wait. Repeating every interrupt would break into the clean-up that the first one began.
- **Cost:** Ctrl-C takes effect when the running import has ended.
- **Test:** `test_a_swallowed_interrupt_is_repeated`.
