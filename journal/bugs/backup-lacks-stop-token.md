# A full-state export never stopped generating

**Found by.** Independent model testers, models and clients.

**Symptom.** A base model that was trained on chats lacked the chat's terminator among its stop ids in a full-state export, in a node's backup, and with `loss_masks = false`
in every export. Backups also kept a tokenizer length below the trained one.

**Cause.** Backups skipped both changes, because nodes must not run a chat template, and because a resume looks for the stored tokenizer's blocks in a backup.

**Fix.** Submission stores the terminator's id. A backup has the export's settings, and `state.json` keeps the stored ones. For a job of an earlier release, a node
takes the last special token of most replies of the first 16 samples, since that is what the job trains. (The first version took the first of two added tokens, and a tester
showed that it stopped at `</tool_call>`.) Without masks it finds none, and no backup converts such a job's `tokenizer.json`.

**Test.** `tests/models/test_backup_settings.py`.
