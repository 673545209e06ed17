# A corrupt metadata value was taken for an absent one

**Found by** earlier reviews (K20), and independent model testers (metadata, leads): `metadata/corrupt_archived_job_never_returns`,
`metadata/restored_specification_not_stored`, `leads/corrupt_count_deletes_file_list`, `metadata/corrupt_record_duplicates_history`,
`metadata/corrupt_history_cursor_blocks_submissions` and `metadata/corrupt_sqlite_controller_starts`.

**How it showed.** Four wrong bytes in one value. An archived job was listed but did not exist. A reference count restarted at 0, and one
`delete` removed the list of files of other jobs. History rows appeared twice. One cursor made the archive's thread loop for ever.

**Cause.** A value that its checksum cannot correct reads as absent, so that it ends no term. Readers then acted on that absence.

**Fix.** `MetadataStore.list_corrupt_keys` tells the two apart, and each reader that acts on absence was checked:

| Value | Now |
|---|---|
| A job's record, the registry | A new controller waits for the nodes, as after a rollback |
| The note of a rollback | Counts as a rollback |
| An archived record | Its entry is removed, and the holders are asked. The request waits for them. A deleted job's is rebuilt from its entry. |
| A specification | The holders are asked also when the job leaves the archive. The write used to be batched, and a batch stores no blobs. |
| A reference count | Becomes infinite. A recount was rejected, because a reference may be corrupt too. |
| A shared list of files | Verified, and rewritten, before another job gives up its own copy for it |
| A job's list of tokenizer blocks | No block is deleted |
| The history's cursor | Advances past packed blocks. Reads merge rows by step. |

The last of the scripts has another cause: a rebuild of the SQLite table did not repeat the integrity check. It now does, in its transaction.

**Cost.** The wait for nodes. A list of files with a corrupt count is never deleted. Corrupt history rows are still left out of the history,
and an archived job without chunks whose index entry is corrupt is missing from listings until a command names it. `doctor` reports both.

**Test.** `tests/controller/test_corrupt_values.py`.
