# A restored snapshot of the first release was served at once

## Found by

An independent model tester, operator (`operator/first_release_snapshot_is_not_suspected`).

## Symptom

With `before-upgrade.db` restored into a new controller directory while the nodes were down, `status` showed step 39 after 115, to a revoked token.

## Cause

A term of metadata version 1 was always taken for an upgrade, because the first release's directories have no revision and so look new.

## Fix

It is an upgrade only if the directory had a controller's name before this start, and no revision. Always waiting would be simpler, but the first
release's idle nodes look like wiped ones, so two of them would block every upgrade. An upgrade now counts as an ordinary restart, after which
[unconfirmed jobs](restore-wait-ends-early.md) wait for a holder.

## Cost

An upgrade that also replaces the controllers' directories waits for the nodes, and idle ones may need `drain` and `undrain`.

## Test

`tests/controller/metadata/test_rollback.py::test_metadata_of_version_1_may_be_a_copy`, since a [later fix](first-release-directory-trusted.md) replaced this one.
