# An export credential outlived its token by up to an hour

## Found by

Known from reading the code (K40).

## Symptom

After `user remove`, `user token` or the loss of the operator's role, a credential from before still read the job's weights. A request
that had begun could go on beyond the hour.

## Cause

Stores derived the credential from the cluster secret, and knew nothing of accounts.

## Fix

A ticket names a grant, which is a keyed hash of the account, its token and its role. The controller sends the valid grants to each
node when it joins and when they change, and a command on a user waits for every connected node. A store checks the grant before each
chunk, and has none while its node has no controller or the controller waits after a restore.

## Cost

An export reads nothing during a failover, and fails if no controller returns within the client's timeout. A frozen node delays a
command on a user by up to 5 s. A node that the controller has given up can accept the credential until its own timeout of 5 s ends.

## Test

`test_an_export_credential_ends_with_its_token_or_role` in `tests/end_to_end/test_shared_cluster.py`, `tests/storage/test_credentials.py`
and `tests/controller/test_read_grants.py`.
