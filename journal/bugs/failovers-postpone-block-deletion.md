# Failovers postpone the deletion of unused blocks (open)

## Found by

A lead of an independent model tester.

## Symptom

The tokenizer blocks of deleted jobs stay in etcd for as long as no term lasts an hour.

## Cause

The timer belongs to the term. It cannot simply be shortened: a new term does not know which blocks a client has just
stored for a job that it is about to submit.

## Fix

Not attempted. It needs a stored time of last use for each block.

## Cost

None.

## Test

`tests/known_issues/test_requests.py`, which is expected to fail.
