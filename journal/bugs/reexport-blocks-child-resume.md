# Exporting the same weights again blocked a job that had them as `init_from`

**Found by** an independent model tester, clients: `reexport_blocks_child_resume`.

**How it showed.** After the parent's `train` ran again with a tokenizer, or after an upgrade, the child's `train` was
refused: `changed mathematics: model.init_from`.

**Cause.** A regression from [an earlier fix](outputs-replace-user-files.md), which put the list of an export's optional
files in the safetensors header. Jobs identify `init_from` by the hashes of whole files.

**Fix.** The header is again that of the releases. The list is in the previous release's extended attribute and, unless
it is empty, in `soapstone_files.json`, which copies keep.

**Failed attempts.** A key in `config.json` made that file differ from the one of `init_from`, and was reverted. The
attribute alone made an export refuse to replace a `cp -r` copy of an earlier one. Hashing only the tensors would not
match the hashes of stored jobs.

**Cost.** An export with a tokenizer or a generation config has one more file. In a copy of an export that had neither,
a user's tokenizer file is replaced by an exported one of the same name. It is still never deleted.

**Test.** `tests/jobs/test_repeated_export.py`.
