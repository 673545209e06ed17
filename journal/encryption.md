# Encrypting node traffic

## The problem

Weights, gradients, activations and whole job specifications, with their signed URLs, crossed the network in the clear. The docs asked
for a private network, which is a note and no safe default. [transport](transport.md) had rejected encryption by argument ("a copy and
CPU time for every byte"). Since then every byte had gained an AES-GMAC tag, which is half of AES-GCM's work already.

## Options

Four cores of a busy Zen 5 virtual machine, loopback, 2 GB in buffers of 4 MiB over one blocking connection. The variants ran
alternately, three times. The load rose during the third round.

| | GB/s | CPU s/GB, send | CPU s/GB, receive |
|---|---|---|---|
| Tags only (before) | 4.4, 4.0, 1.4 | 0.23, 0.25, 0.71 | 0.20, 0.20, 0.48 |
| **AES-256-GCM from `cryptography`, 256 KiB at a time** | 2.6, 2.6, 1.4 | 0.38, 0.38, 0.70 | 0.29, 0.26, 0.48 |
| Python 3.11's `ssl` (OpenSSL 3.0, TLS 1.3, the same cipher) | 1.0, 0.9, 1.0 | 1.02, 1.09, 0.89 | 1.03, 0.90, 0.89 |

TLS would have replaced `handshake.py` and given forward secrecy, but it costs 2.7 to 3.5 times the CPU in the quiet rounds. Its records have
16 KiB, so each costs a system call and, for the receiver, a call from Python. Python also has no pre-shared keys before 3.13, so every
worker would have needed a certificate, and the job and generation would no longer be bound into the handshake.

`benchmarks/transport.py` measures the mesh, which also hashes every byte. These are medians of nine runs, in three alternating rounds:

| Payload | CPU s/GB before: send, receive | After |
|---|---|---|
| 16 KiB | 1.23, 1.44 | 1.99, 1.64 |
| 256 KiB | 0.42, 0.24 | 0.75, 0.47 |
| 4 MiB | 0.38, 0.22 | 0.50, 0.40 |

**Wrong guess.** A prototype had predicted 0.04 more CPU seconds a GB. Large payloads cost 0.12 to 0.18 more at each end, and the sender of
smaller ones up to 0.8. The cipher alone takes 0.11 s/GB, against 0.05 for the tag. The rest is probably the event loop, which now turns once for
each 256 KiB instead of once for each socket buffer, and 7 us for each payload's cipher context; I did not separate them. At 25 Gb/s, large payloads
cost 0.4 to 0.6 of a server's 64 cores in each direction. On machines where a byte costs 7 s/GB it is lost in the noise.

## The format

- The prefix is encrypted too, because it has XXH3 checksums of the plaintext, which would confirm a guess. As a record of its own it is
  also authenticated before its lengths are used, which it was not before.
- Prefix and body use the one-shot interface: 1.4 us a record, against 7 us for a context.
- A payload is one record that streams. The receiver decrypts straight into the arena, from one buffer that all connections share. Records of a
  fixed size, as in TLS, would need a partial record for each connection, and a further copy.
- GCM's counter covers 64 GiB, and a store's segment can be larger. Unframed bytes therefore get a tag every 32 GiB.
- The nonce is the record's number. Keys come from both sides' random nonces and the direction, as the tags' keys did. A key is never
  replaced: three weeks at 3 GB/s are 2^48 blocks, for a distinguishing advantage of about 2^-33.
- The checksums stay, and still cover plaintext: from the sender's memory before encryption to the receiver's after decryption. The tag alone
  would miss a bit that flips in a queued payload.

## Memory

Ciphertext cannot be made again without reusing a nonce, so a sender keeps what its socket has refused. With 256 KiB for each of 2,000
connections that would be 500 MB that no plan predicts. A stream therefore encrypts 2 MiB divided by the number of waiting streams, at most
256 KiB. If streams block one after another, the sum is harmonic: 13 MB for 2,000 streams. The planner reserves 32 KiB a peer, of which 6 kB
were in use, so the prediction did not change; with under 400 peers, up to 3 MB come out of the fixed 175 MB of a worker.

Rejected: one budget that streams take in turn, because eight slow peers would leave all others with tiny pieces; and asking the socket
for its free space, which is a further system call and no guarantee.
