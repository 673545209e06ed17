# Transport

All figures are from four cores of a 32-core AMD EPYC virtual machine that other programs were using
too (load average 7 to 45), on loopback. Differences under about 25% are noise unless they repeat.
Nothing here was measured between machines.

## The problem

A worker exchanges activations, weights and gradients with up to 1,000 peers while its kernels run.
Tensors live in one arena, so the transport may not allocate or copy them. A small request must not
wait behind megabytes of gradients. A worker of an aborted generation must not reach a new one. And
on a one-core node every CPU second of the transport is taken from the step.

## The design, and what it was chosen over

These were decided by argument; the alternatives were not built.

| Choice | Instead of | Why |
|---|---|---|
| One epoll thread, `sendmsg` and `recvmsg_into` on the caller's buffers | asyncio streams | Streams copy every payload through their own buffers |
| | A thread per connection | 4,000 threads in each worker at 1,000 nodes |
| Two connections per peer, for latency and for bulk | Interleaved fragments on one | A request would still wait behind what is already in the socket buffer, up to 4 MiB |
| One direction per connection | Shared connections | No rule is needed for two peers that connect at once. It doubles the descriptors |
| The receiver supplies buffers when a header arrives | A receive queue | The engine sends a payload only on request, so flow control needs no memory here |
| Job, generation and receiver in the handshake's HMAC | A tag in each message | A stale worker fails before its first message, at no cost per message |
| HMAC at connection time only | TLS | Encryption needs a copy and CPU time for every byte. The price is a trusted network |

The reader takes up to 16 KiB in one call, so that one system call returns many headers; at most that
much of a payload is copied. A header without payload or callback is sent from the caller's thread.

## Measurements

`benchmarks/transport.py`, three runs each.

| | GB/s | CPU s/GB, send | CPU s/GB, receive |
|---|---|---|---|
| Blocking `sendall` and `recv_into` from 256 MiB, default options | 1.5 to 2.2 | | |
| Mesh, 4 MiB payloads | 2.1 to 4.2 | 0.24 to 0.33 | 0.20 to 0.27 |
| Mesh, 256 KiB | 2.2 to 3.0 | 0.32 to 0.35 | 0.25 to 0.27 |
| Mesh, 16 KiB | 0.6 | 1.0 to 1.1 | 1.4 |

Empty messages run at 67,000 to 100,000 a second. The median round trip was 44, 65 and 180 us in three
runs. From 256 KiB up, the kernel's two copies dominate and Python does not matter. At 16 KiB a message
costs about 20 us on each side, so the engine should send large messages. The 2 to 3 GB/s is where the
profile's 20 Gb/s for loopback comes from.

## Congestion control and zero-copy sends

Sending cost twice as much as receiving, which a copy does not explain. The machine's default
congestion control is BBR, which paces packets with timers. With a plain socket and 512 KiB writes, two runs:

| Congestion control | Call | GB/s | CPU s/GB, send | CPU s/GB, receive |
|---|---|---|---|---|
| BBR | `send` | 2.08, 1.70 | 0.48, 0.47 | 0.19, 0.21 |
| CUBIC | `send` | 2.85, 2.51 | 0.35, 0.33 | 0.19, 0.17 |
| Reno | `send` | 2.54, 2.43 | 0.38, 0.31 | 0.18, 0.18 |
| BBR | `vmsplice` and `splice` | 1.45, 1.54 | 0.68, 0.49 | 0.29, 0.26 |
| CUBIC | `vmsplice` and `splice` | 5.46, 4.02 | 0.18, 0.17 | 0.16, 0.18 |
| Reno | `vmsplice` and `splice` | 5.61, 3.96 | 0.17, 0.15 | 0.16, 0.17 |

**Kept: Reno for connections within one machine.** Nothing is lost there, and any user may select it,
which is not so for CUBIC. Alone, it took the mesh's sender from 0.40 to 0.43 s/GB down to 0.24 to 0.33
at 4 MiB. In three alternating runs of the store benchmark it took the owner from 0.37, 0.40 and 0.43
to 0.32, 0.32 and 0.29 s/GB, with no change in wall time beyond the noise. Between machines the
system's choice stands.

**Not kept: `vmsplice`.** I first measured it under BBR only, and wrongly concluded that it was slower.
Without pacing it halves the sender's cost. But the socket then refers to the caller's pages until the
peer has read them, so the mesh's `on_sent` would need an acknowledgement; it is slower under BBR; and
it needs `ctypes`. The state writer has that acknowledgement already and would save about 0.15 s/GB.

**Not kept: a GIL switch interval of 0.5 ms.** I expected the I/O thread to wait for the executor's
Python code. A tiny tensor-parallel job on three nodes gave 12.3, 14.8 and 18.3 steps/s, against 11.8,
14.3 and 22.3 with Python's 5 ms. Every kernel call releases the GIL anyway.

## Timeouts

The mesh began without any, because a peer may create its mesh late and the controller detects a job
without progress. But that names no node, so a partition between just two workers would restart the same
plan forever. Outbound sockets now have `TCP_USER_TIMEOUT`: it fires only if the peer's kernel accepts
nothing, so a slow step or a late peer does not trigger it, and the failure names the peer.
