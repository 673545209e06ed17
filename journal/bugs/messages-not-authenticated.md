# Messages after the handshake were not authenticated

## Found by

Known from reading the code (K39).

## Symptom

A frame with valid checksums that was inserted into a connection, or repeated, was delivered, although the operator's
guide calls the traffic authenticated.

## Cause

Only the handshake used the cluster secret.

## Fix

The handshake derives a key for each direction. Each frame's body, and each payload between workers, is followed by an
AES-GMAC tag with a sequence number. A store's unframed chunk bytes are covered by the tag of the message that ends
them, before which they are neither acknowledged nor used.

## Cost

Transport version 3, so all members, and clients that export, must be upgraded together. A tag has 16 bytes, and took
1.1 µs for a small message and 51 to 62 µs for each MiB, at each end. The peak memory of a tiny job's node rose from 139
to 147 MB, of 226 MB predicted. The planner's rates are unchanged. A bit that flips in a store's chunk bytes on the
network now ends that connection.

## Test

`tests/transport/test_message_tags.py`, and `test_inserted_frame_with_valid_checksums_is_not_delivered` in
`tests/transport/test_mesh.py`.
