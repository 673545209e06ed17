# `verify` removed a user's pin

**Found by** an independent model tester, follow-up: `followup/pin_name_not_reserved`.

**How it showed.** A pin named `recomputation-progress` was accepted. `verify` removed it, and its step was deleted.

**Cause.** The list of reserved names was not extended when recomputations and restores got pins of their own.

**Fix.** `recomputation-progress`, `verified-` and `restored-` are refused. It costs nothing.

**Test.** `test_the_names_of_the_controllers_pins_are_reserved` in `tests/controller/test_request_order.py`.
