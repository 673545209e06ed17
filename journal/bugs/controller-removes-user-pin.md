# The controller removed a user's pin named `recent-step-*`

**Found by.** An independent model tester, clients: `controller_removes_user_pin`.

**Symptom.** The pin was accepted, and was gone with its step after the next commits.

**Cause.** The prefixes of the recent steps and of the spikes were not reserved.

**Fix.** Both are reserved.

**Test.** `test_the_names_of_the_controllers_pins_are_reserved` in `tests/controller/test_request_order.py`.
