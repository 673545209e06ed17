# The order of returning holders decided whether a pin survived

**Found by.** An independent model tester, core (`join_order_loses_pin`).

**Symptom.** The first holder to return lacked the row of the job's last step. The next one had it, and the job adopted its later step, but without the acknowledged pin.

**Cause.** A regression of the fix for diverged histories. The first manifest was merged without its later pins, but with its version, so no store offered it again.

**Fix.** The record keeps those pins as `deferred_pins`, until it adopts or commits their step. Adopted ones are checked against the history.
Offering the manifest again was rejected: the first holder's is overwritten, and the holder with the row may have missed the pin.

**Cost.** Version 3 of the record has one more field, with up to 256 pins.

**Test.** `test_a_later_pin_returns_although_its_first_holder_lacks_the_row` in `tests/simulation/test_repeated_restores.py`.
