# A large specification disconnected every node

## Found by

An independent model tester, stress (`stress/large_specification_disconnects_nodes`). The other direction was a lead that nobody had tried.

## Symptom

A job of 100,000 files on a slow controller link never started. Every node dropped its controller every 5 s, 133 times in 90 s.

## Cause

A node applied `silence_seconds` to a whole frame, although its bytes kept arriving, and each `Ping` waits behind it. The controller did the same to a
node that uploads a manifest with its specification after a loss of the metadata.

## Fix

Both ends count every 32 KiB of a frame as a sign of life. The specification is still sent twice to each node, which is only slow: the stall timeout
doubles.

## Cost

None.

## Test

`tests/transport/test_slow_messages.py`.
