# The files of `init` and the guide assumed one node on a server

**Found by** an independent model tester, operator (`operator/second_socket_takes_etcd_port`, `operator/guide_cannot_drain_two_socket_host`).

**Symptom.** On a controller host with two sockets, either the second node or etcd could not bind port 7483. The guide's `drain $(hostname)` was refused there.

**Cause.** The stores' ports grow upward from 7482, and etcd's lay above it. The nodes of such a server are `NAME-0` and `NAME-1`, and commands took only nodes' names.

**Fix.** The stores begin at 7485, above all fixed ports. `drain`, `undrain` and `remove-node` take a server's name for its nodes. They do so only if those nodes share a host,
so `drain gpu` never drains the separate servers `gpu-0` and `gpu-1`. The first version missed the path by which a `drain` ends the wait for absent witnesses.

**Cost.** Units that `init` writes from now on need port 7485 and above open. Installed units keep 7482, and can be mixed with new ones.

**Test.** `test_the_stores_of_any_socket_count_use_no_port_of_a_controller_host` in `tests/operations/test_init.py`, and `tests/simulation/test_node_names.py`.
