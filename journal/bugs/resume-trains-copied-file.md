# A resume trained a copy of a begun file in the same epoch

- **Found by:** the design review, and an independent model tester, leads.
- **Symptom:** After `cp` put a copy under the job's glob, all 40 samples were trained twice in epoch 0.
- **Cause:** Gained files were compared only with lost ones.
- **Fix:** They are compared with every begun file of every source. A copy needs `--new-epoch`; `--continue-epoch` does not accept it.
- **Failed attempt:** Refusing the same path in a second source too failed many chains of `test_resume_oracle.py`. Each source has its own epochs, and
  naming a file twice is the documented way to weight it. So only a copy at another location is refused.
- **Tests:** `tests/jobs/test_repeated_samples.py::test_a_copy_of_a_begun_file_is_no_new_data`.
