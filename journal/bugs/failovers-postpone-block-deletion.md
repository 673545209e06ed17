# Failovers postponed the deletion of unused blocks

## Found by

A lead of an independent model tester.

## Symptom

The tokenizer blocks of deleted jobs stayed in etcd for as long as no term lasted an hour.

## Cause

The timer belonged to the term, and so did the set of blocks that clients had recently named for jobs that they were about to submit.

## Fix

Both are in the metadata. The timer counts the seconds of all terms in steps of 10 s, so it needs no wall clock. A block's index
entry says whether it was named since the last deletion, and is a condition of the block's deletion.

## Cost

One read and one small write every 10 s. Terms shorter than 10 s do not count.

## Test

`tests/controller/test_block_deletion.py`.
