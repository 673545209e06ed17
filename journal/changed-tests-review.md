# Review of the tests that changed since 77115ddf

An independent model reviewer, which wrote none of the changes, read every file under `tests/` that lost or changed lines up to bc1b6a6a, except the recorded
schemas. Of 63 files, 2 were weaker, 12 had asserted a bug, and 49 are as strict or stricter.
Paths are relative to `tests/`, and the names of bugs are files in [bugs/](bugs/).

## Weaker, and restored

| File | Change | Result |
|---|---|---|
| `simulation/test_deletions.py` | It accepted a third copy whenever two holders were a pair of the neighbouring step, even if a move could separate them. | The exact count is back. Seeds 0 to 119 had no surplus copy. |
| `outputs/test_one_history.py` | `test_reference_never_has_files_of_two_runs` disabled the protection of a cluster's results also for the reruns after each kill. | Only the replacing run disables it. |

## Changed because they asserted a bug

| File | Former assertion | Bug |
|---|---|---|
| `faults/test_restores.py` | A controller with lost metadata lists no users. | acknowledged-without-witnesses |
| `node/test_agent.py` | A leaving node exits when its session ends. | failover-ends-handover |
| `simulation/test_scenarios.py` | One read of changed data fails the job. | corrupt-read-fails-job |
| `end_to_end/test_rebuild.py` | A corrupt backup fails `rebuild`. | recomputation-ignores-backups |
| `end_to_end/test_loss_spike.py` | The weights that gave a spike are its rollback. | spike-rollback-keeps-diverged-step |
| `end_to_end/test_dependencies.py` | A template that ends no reply is accepted. | chat-masks-train-wrong-tokens |
| `support/chats.py` | Generation blocks are ignored. `data/test_chat_masks.py` now tests them. | chat-masks-train-wrong-tokens |
| `data/test_masks.py` | Enabling masks is no change. | changed-masks-ignored |
| `data/test_urls.py` | A denied mask counts as absent. | signed-url-drops-mask |
| `jobs/test_kept_settings.py` | The file silently replaces an unrecorded value. | resume-drops-unrecorded-settings |
| `jobs/test_repeated_samples.py` | A copy of a begun file is new data. Both cases now expect the refusal. | resume-trains-copied-file |
| `known_issues/test_int8_attention.py` | Deleted; see below. | large-scores-give-noise |

The deleted test bypassed submission, and its assertion still fails. Submission now refuses that job (`models/test_attention_scores.py`), so the arithmetic is guarded, not
corrected. A checkpoint with such scores still trains on noise, which `known_issues/test_chaotic_checkpoint.py` shows.

## As strict, or stricter

| File | Change |
|---|---|
| `simulation/test_log_mutants.py` | `remove_old_set_read` has a new history. The old one was run again: it breaks no promise, and no longer detects the mutant. |
| `known_issues/test_restore.py` | The expected failures run for 20 s instead of 10, which outlasts the new wait of 15 s. |
| `support/simulation/checker.py` | A deletion of a last copy has no exception any more, and handovers are checked. |
| `support/simulation/restore_schedule.py` | Live restores also strike a running restore, which changes what some seeds draw. The manual repair of cluster files is gone. |
| `support/simulation/`: `agent.py`, `controller.py`, `history.py`, `log_driver.py`, `recomputation.py`, `schedules.py`, `witness.py`, `world.py` | They follow the product's protocol, and add faults. No limit was raised. |
| `support/`: `engines.py`, `generations.py`, `metadata_log.py`, `store_operations.py`, `threaded_controller.py`, `token_files.py` | New parameters. `has_stored_replicas=False` was the default before. |
| `data/test_maintenance_pages.py` | The servers answer the new request for an absent name. |
| `controller/metadata/test_checksums.py`, `test_migration.py`, `formats/schemas.py`, `optimizer/test_small_gradients.py` | New version numbers. |
| 26 other files | Imports, stubs, signatures, extracted functions and added cases. |

## Promises and known issues

No promise is weaker than the behaviour of 77115ddf. `docs/promises.md` states four more conditions:

| Promise | Condition | Before |
|---|---|---|
| P2 | A controller that was suspended with its clock can show old steps. | K7, unstated. It is open, with an expected failure. |
| P4 | An earlier release's job needs `reference --arithmetic-from`. | Follows from gradient version 3. Stored jobs keep their digests. |
| P5 | Jobs pause with too few witnesses. | K30, stated only in `docs/metadata.md`. |
| Backups | On up to three hosts, one host's word counts for a backup of the first release. | K17, unstated. It is open, with an expected failure. |

`docs/known-issues.md` has moved into the README, which has all 17 of its entries. The entry on large attention scores is narrower, as described above.
Many entries are marked "no test".

## A bug that the review found

At 173311ca, seed 108 of `test_deletions_under_random_faults_lose_nothing_and_leave_nothing` leaves a kept step of an archived job with one copy for good. CI runs seeds 0 to 23.
A node returned with an old disk that had five chunks of step 6 instead of five of step 3, and `_matches_entry` in `controller/archive/audit.py` compared only the totals.
A later, unrelated commit changed that schedule. The bug was not tried on real processes.
acb65548 has since changed the comparison and added a test ([audit-compares-only-counts](bugs/audit-compares-only-counts.md)); the reviewer did not check that fix.
