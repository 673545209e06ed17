# The last holders left while the only other host was rebooting

**Found by.** An independent model tester, core: `handover_ends_during_reboot`.

**Symptom.** One of three hosts was in a reboot of 20 s. The other two got a notice of 600 s, exited within a second, and took the only copies of the new steps with them.

**Cause.** A leaving node stayed only for the copies that connected hosts, or those lost within 15 s, could hold. A host that had left in order was not counted.

**Fix.** A chunk that only leaving nodes have keeps them until their notice ends, if an undrained host has been absent for under 10 minutes, or cannot store.

**Cost.** If three or more hosts are stopped one after another while a controller runs, the last one waits for its whole grace period. The manual says to stop the controllers first.

**Test.** `test_the_last_holders_wait_for_a_host_that_is_rebooting` and the next test in `tests/simulation/test_departures.py`.
