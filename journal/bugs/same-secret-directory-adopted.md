# Another cluster's directory was adopted if the secret was the same

**Found by.** Known by reading (the rest of K18).

**How it showed.** Two clusters with one secret ran a job under one idempotency key, to steps 217 and 11. A node of the second was
restarted on a directory of the first. 61a24c2 accepted it, took that for a rollback, and answered with status 503.

**Cause.** The secret sufficed, because metadata that replaces a lost one takes its id from the first node, which may have an empty disk.

**Fix.** The id is provisional only until a job has a committed step. Until then, a directory with the secret is adopted, and its id is
added to the registry's `merged_cluster_ids`, so that late nodes and older snapshots still match. After that, another id is foreign,
unless the controller's directory or other nodes know that node and the metadata does not. The registry in a foreign directory
without jobs is ignored, and a new cluster no longer takes its id from a directory with another secret.
An exclusion of the node used to hide the refusal from `nodes`; it now shows both.

**Cost.** If the metadata and the controllers' directories are lost, and new nodes commit a step before any earlier one joins, the
earlier ones are refused until an operator deletes one `cluster_identity.json`. Nothing in them changes meanwhile.
A cluster without any step cannot be told from one that has lost everything, so it still adopts a directory with its secret.

**Tests.** `tests/controller/test_foreign_directories.py`.
