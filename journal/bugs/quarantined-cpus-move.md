# Another `--nodes` gave a quarantined core to another node

**Found by.** A model developer, by reading.

**Symptom.** With 8 CPUs, node1 of 4 has CPUs 2 and 3. After its quarantine, `train --nodes 2` ran node0 on them.

**Cause.** A quarantine belongs to a node's name, and each start divides the machine anew.

**Fix.** `state/cpus.json` records each node's CPUs while it is not quarantined. A start takes the CPUs of a node with a new report of a
miscomputation away from all others.

**Cost.** The nodes start before the metadata can be read. So the first start after `unquarantine --directory` still avoids those CPUs if it
changes `--nodes`.

**Test.** `tests/local/test_quarantined_cpus.py`.
