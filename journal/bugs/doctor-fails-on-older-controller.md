# `doctor` printed nothing while an older controller was active

**Found by** an independent model tester, operator's tools (`operator/doctor_fails_on_older_controller`).

**Symptom.** In a half-done upgrade, `doctor` exited with 2 and "404: Not Found" instead of its `versions` error.

**Cause.** It went on to call routes of its own version.

**Fix.** If the active controller has another version, it reports that, and that nodes and jobs were not checked. It costs nothing.

**Test.** `test_doctor_names_an_older_active_controller_without_calling_it` in `tests/operations/test_guide.py`.
