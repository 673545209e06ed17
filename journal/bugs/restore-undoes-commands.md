# A restore undid commands and verdicts, and deleted kept steps

## Found by

Five independent model testers (history, operator, metadata, leads, follow-up), with 13 scripts:
`history/restore_undoes_parent_commands`, `operator/restore_undoes_parent_commands`, `leads/restore_drops_settings_of_slow_parent`,
`followup/stale_node_undoes_commands`, `followup/corrupt_manifest_undoes_commands`, `followup/restore_undoes_archived_parent_commands`,
`followup/restore_forgets_wrong_step`, `followup/restore_forgets_suspect_steps`, `followup/restore_undoes_resume_during_verify`,
`metadata/restore_fails_resumed_job`, `operator/lost_metadata_restarts_stopped_jobs`, `metadata/restore_undoes_time_limit_renewal`
and `leads/restored_step_loses_exponent`.

## Symptom

After the documented etcd restore, with all nodes healthy, a cancelled job trained again with the snapshot's `keep_latest`, and its
kept steps were deleted. A job with a `wrong_step` exported as good. A resumed job failed for an origin that it no longer needed.

## Cause

Two records were ordered by their last lineage version, which is a Unix time. Any write of the new controller got the current time,
and so outranked every manifest. At least four places wrote before the stores had answered: the release of an `origin-` pin, a failure
in `find_source`, `protect_steps` after one store's corrupt manifest, and the adoption of a stale store's manifest.

Five smaller mistakes in the same merge had the same effect:

- A manifest without its specification gave the record its version, so the intact manifests counted as known.
- A `resume` during `verify` changes only `recomputation.previous`, which had no version.
- `used_seconds` was the maximum of both records, although `resume` resets it.
- Records of metadata version 1 all have version 0, so their manifests were never later.
- `locate_checkpoint` returned the record's checkpoint for a known key, so a pin that had been listed again without metrics never got
  its gradient exponent from a late manifest. The report blamed the tie-break in `_merge_pins`; changing that alone did not help.

## Fix

- `RecordWriter` adds no version until the job is verified. It stores `due_version` in the record, so a failover loses no change, and
  adds the version when the stores have answered. This covers every writer, also future ones. A job also does not fail, release pins or
  start a verification before then.
- That alone is not enough: one host may be absent when the job is verified, and the next kept step would outrank its manifest. So
  the record has `settings_version`, which pins do not raise, and the later settings are chosen by that.
- A merge never clears `wrong_step`, and keeps the suspect steps of a quarantine that only one side knows.
- A manifest without its specification is set aside until the other stores have answered.
- "Descends from" now compares every range of the lineage, because a merged record has several.

## Cost

Two fields in the record. A command between a takeover and the stores' answers costs one more write.

## Test

`tests/simulation/test_restore_order.py`, and the [seeded restores](restore-simulation.md).
