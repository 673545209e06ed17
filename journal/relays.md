# Relays, and the bytes of weights and gradients

Step times are simulated unless they are called measured. **VM** is the 1.1B model with samples of 512
tokens on one-core nodes of 3.2 GiB, four to a machine of 2.3 Gb/s and 4.3 CPU seconds per GB.

## Problem

Every replica fetched its weights from the owners and sent its gradients to them. Four nodes of one
machine thus pulled the same bytes through one interface. At 480 nodes and batch 256, the network took
29% of the cores' time and useful work 38%. For the 30B model on 1,000 servers, each uplink was busy
for 64 s of a 270 s step, mostly at its two ends, where nothing overlaps it. Only gradients had a relay.

## One tree for both directions

For each chunk, one of a host's nodes that have the shard is its leader, and one of a rack's.
Leadership rotates with the chunk number, so every node still sends about one copy of its shard.
Gradients ascend that tree and are added on the way. Weights descend it: a leader serves them from its
own resident shard as they arrive, so a relay needs no memory. The step's barrier already guarantees
that the shard is not overwritten meanwhile.

The requests to one node are split by whether it owns the pieces. In one request, two leaders that also
own chunks would each wait for the other's answer.

| The final plan, with only the topology changed | Direct | Relayed |
|---|---|---|
| VM, 480 nodes, batch 256 | 34.0 s | 30.0 s |
| VM, 480 nodes, batch 2,048 | 160.2 s | 155.4 s |
| VM, 1,000 nodes, batch 2,048 | 93.4 s | 84.2 s |
| 30B, 1,000 servers | 250.5 s | 242.0 s |
| 30B, 480 servers, 1,024 x 4,096 | 523.9 s | 523.3 s |

The simulator had charged a tunnel's CPU time to bytes that never leave the machine. Pricing those as
loopback made replicas of two nodes on one machine the best shape. With both changes and a lower packing cost, VM at 480
nodes and batch 256 went from 42.0 s to 34.4 s. Such a plan on 8 machines of 4 nodes, at batch 64, was
predicted at 98 s and measured at 120, 104 and 96 s in its first three steps, with the reference's digests.

## The ring never pays

| 32 nodes, 135M shape | Direct | Ring | Rack |
|---|---|---|---|
| 1.4 Gb/s at 5.4 s/GB, data parallel | 33.5 s | 33.8 s | |
| The same, searched plan | 25.9 s | 25.9 s | |
| Racks of 8 behind 1 Gb/s, data parallel | 54.0 s | 44.8 s | 24.3 s |
| The same, searched plan | 32.5 s | 30.6 s | 23.0 s |

A direct exchange already sends each byte once, and the ring does nothing for weights. The search does
not propose it.

## Packing (a wrong guess)

I expected packing to lose on one machine. Measured on one core, on chunks that are not in a cache:

| ns per element | Sender | Receiver | Bytes |
|---|---|---|---|
| Packed | 0.61 (pack and zero) | 0.55 | 3.5 |
| Plain int64 | 0.19 (zero) | 0.50 | 8 |

Both passes are bound by memory, so packing costs 0.5 ns more, and the 4.5 bytes that it saves cost
about 2 ns even on loopback. Six local nodes, on an overloaded machine, used 0.25, 0.37 and 0.36 s of
packer, adder and I/O thread time a step with packing, and 0.29, 0.34 and 0.42 s without: a tie within
the noise. `pack_gradients` is an option that the search may turn off. That can pay only where a byte
costs under 0.05 s/GB on each side, and no plan here chose it. The simulator's packing cost was 2.5 ns,
and is now 1.0 ns on its reference core.

## bfloat16

A value that every reader rounds to bfloat16 can be rounded before it is sent, without changing a bit.
Operators declare such values, and the graph intersects the declarations.

- **Weights** of products halve. Embeddings, tied heads, norms and biases do not. Shards stay float32 in
  memory: the sender rounds one chunk into one of four staging buffers, and the receiver takes it into
  the upper half of its destination and widens it there. A persistent 2-byte copy on the owner was
  rejected, because relays would have needed one of their whole shard.
- **Activations**: normalized inputs, MLP activations, queries, values and the products' output gradients
  halve. Partial sums and the residual stream cannot, so a tensor split sends 82% of its float32 bytes
  and a pipeline cut between blocks all of them.
- **Keys** were declared too, until the random-strategy test failed: attention scales them before rounding.

The gain in time was not measured on separate machines.

## Sparse embeddings, not built

Packing already turns rows that no token looked up into runs of one byte per 12,288 elements. Fetching
only the needed rows would save no memory, since a replica's 26,000 tokens a step can touch most of
32,000 rows and the limit is fixed beforehand. With a host relay the whole table takes 0.9 s of an
interface. Giving the embedding and the head a small group of their own was tried in a standalone model of
the schedule: 72 to 73% utilization against 75 to 76% without.
