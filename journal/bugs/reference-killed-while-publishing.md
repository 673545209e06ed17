# Open: two limits of replacing a model

- **Found by:** the journal of [publishing](../export-publishing.md).
- **Symptom:** A `reference` that is stopped between its new model and its new logs leaves the model without `job.json` and `steps.jsonl`. The earlier
  logs stay in `.reference-replaced`, and two runs are never mixed. `export` can replace the `init_from` of another cluster's job.
- **Cause:** The model and the logs are separate entries of a directory, and one rename changes only one. Clusters share no state.
- **Failed attempt:** Switching the whole output directory with `link_switch.py` left dangling links, because it resolves only an export's names. With
  that filter removed, the switch worked, but deleted a user's `model/README.md`. It would need the model's own lock and checks at a second level. The
  same command repairs the directory, so that risk to users' files was not taken.
- **Argument:** To protect another cluster's input, a submission would have to write beside weights that it may only be allowed to read, and nothing
  could tell that the job or its cluster is gone. That job compares hashes, so it stops instead of training from other weights.
- **Tests:** An expected failure in `tests/known_issues/test_reference_logs.py`.
