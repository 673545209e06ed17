# A node left its controller while it uploaded a large specification

## Found by

A lead of an independent model tester, stress.

## Symptom

After a loss of the metadata, a node whose manifest took more than 5 s to upload disconnected, joined and began again. With 466 kB on a
slow link, the job was not back after 60 s and 16 disconnections.

## Cause

The controller sent `Ping` only in answer to a heartbeat, and heartbeats wait behind the upload. It counted the arriving bytes as
signs of life, but the node heard nothing.

## Fix

The controller also sends `Ping` while a message is arriving.

## Cost

None.

## Test

The last of `tests/transport/test_slow_messages.py`.
