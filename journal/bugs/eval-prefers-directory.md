# `eval JOB_ID` evaluated a directory of that name

- **Found by:** an independent model tester, clients.
- **Symptom:** After `export $job --output $job`, it printed the old export's loss. After `submit --wait --output gpt2`, it would have evaluated the
  hub's GPT-2.
- **Cause:** It had its own rule for job ids, in which any path won.
- **Fix:** It shares `is_job_id` with `--resume-from`, and refuses a directory of results by naming its model.
- **Tests:** `tests/jobs/test_evaluation.py::test_a_directory_of_results_is_no_hub_id`. The tests of `--resume-from` cover `is_job_id`.
