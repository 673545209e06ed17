# One user's credential could hold any number of a store's threads

## Found by

An independent model tester, by reading.

## Symptom

Only in a test: each connection kept a thread and a descriptor for an hour, and could announce a request of 64 MiB.

## Cause

The store limited only unfinished handshakes.

## Fix

Above 256 connections with read credentials, a new one ends the least recently used of the user who has the most. Their requests have
at most 1 MiB. Members' connections stay unlimited, because ending one would abort a step; each reader keeps at most 8 idle ones.

## Cost

An export whose connection is ended reads that chunk again. An export has 6 connections to a store.

## Test

The last two of `tests/storage/test_credentials.py`.
