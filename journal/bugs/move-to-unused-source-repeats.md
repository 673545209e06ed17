# A file that joined an unused source was trained again in epoch 0

**Found by** an independent model tester, clients: `merge_into_unused_source_repeats`.

**Symptom.** A resume moved a begun file to a source of weight 0, and changed that source's packing. All 40 trained samples repeated.

**Cause.** Sources with a new layout were exempt from the check for moved files, but only a begun one starts a new epoch.

**Fix.** Only those are exempt, so this resume needs `--new-epoch`.

**Cost.** A resume that also removes a begun file scans the unused source's files.

**Test.** `tests/jobs/test_repeated_samples.py::test_a_move_to_an_unused_source_with_a_new_packing_needs_a_new_epoch`.
