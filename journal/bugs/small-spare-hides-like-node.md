# A small idle node hid the one that could replace a slow worker

**Found by.** An independent model tester, slow nodes.

**Symptom.** A slow worker stayed beside an equal idle node, with steps of 5 s instead of 0.7 s.

**Cause.** Every comparison offered the planner the idle node with the first name, which had too little memory.

**Fix.** It offers those with the most memory.

**Test.** `tests/simulation/test_slow_parts.py`.
