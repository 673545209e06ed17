# Exporting the same weights again blocked a job that had them as `init_from`

**Found by** an independent model tester, clients: `reexport_blocks_child_resume`.

**How it showed.** After the parent's `train` ran again with a tokenizer, or after an upgrade, the child's `train` was
refused: `changed mathematics: model.init_from`.

**Cause.** A regression from [an earlier fix](outputs-replace-user-files.md), which put the list of an export's optional
files in the safetensors header. Jobs identify `init_from` by the hashes of whole files.

**Fix.** The header is again that of the releases. The list is the key `_soapstone_files` of `config.json`, which is
dropped when a config is read. A first attempt without the underscore failed: unknown keys are refused, also by the
previous release. Hashing only the tensors would not match the hashes of stored jobs.

**Cost.** A program that saves the config again may keep the list. An export over its output then treats the listed
files as its own.

**Test.** `tests/jobs/test_repeated_export.py`.
