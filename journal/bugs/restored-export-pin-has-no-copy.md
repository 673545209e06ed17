# An export's pin returned from a snapshot without its step

**Found by** an independent model tester, as a lead. I reproduced it in the simulation.

**How it showed.** After a restore, an intact job showed 0 copies until the pin's lifetime had passed again.

**Cause.** The export had ended after the snapshot, and the stores had deleted its step. Manifests omit pins with a lifetime, so none showed
the release.

**Fix.** When a restored record is verified, such a pin is dropped unless the stores have its step. An export that is still running keeps
its pin.

**Cost.** None.

**Test.** `test_a_pin_with_a_lifetime_does_not_return_without_its_step` in `tests/simulation/test_restore_copies.py`.
