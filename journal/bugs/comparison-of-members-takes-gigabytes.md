# The comparison of etcd's members took gigabytes of a controller's memory

## Found by

An independent model tester, stress, who saw a standby with 3.2 GB.

## Symptom

With 260 MiB of blobs on three members, one comparison peaked at 1,076 MB.

## Cause

A page had 256 values of up to 512 KiB, and is held for every member, also as JSON.

## Fix

A page has 32 values, like a read of blobs. The same comparison peaks at 211 MB.

## Cost

Eight times as many requests, so a comparison of many small values takes longer.

## Test

The last of `tests/controller/metadata/test_size_limits.py`.
