# A job that fits on no side of a failed link keeps retrying (open)

- **Found by:** the author of [the avoidance of failed links](../failed-links.md), as its limit.
- **Symptom:** A job with `min_nodes = 4` on four nodes that are cut in two makes attempts for as long as the link is down, and holds its nodes during its turns.
  In the simulator, another user's two-node job made 136 steps in 600 s, and 1,496 when the first job waited. A job also makes no progress if the only nodes that fit it
  reach no holder of its step, although a third node reaches both. Nothing is lost.
- **Cause:** The queue gives a job its avoided nodes if it would otherwise have too few. Copies are made only for chunks that lack one, and never to bring a step within reach.
- **Attempt:** With the unlinked nodes withheld regardless of `min_nodes`, the job waits and the first test passes. It was not kept. A link counts as failed if either direction fails,
  and the sides are chosen greedily, so a job whose plan does not need that link would stop too, and never try again. Its status also said that other jobs were using its nodes.
  A fix needs a wait that begins only after a fault on that link, and its own reason. Relaying was not attempted: it needs a third copy that the trimming spares until the load.
- **Tests:** `tests/known_issues/test_failed_links.py`, with a control in which the job loads its step without the cut.
