# A delayed attempt of a refused update or submission applied later

## Found by

A lead from reading the request log's code. The case of submissions was found while fixing that of updates.

## Symptom

An attempt is delayed, and its repetition is refused, for example for a data root or for nodes that have not joined. The cause
goes away, and the first attempt arrives. The job then changes, or is created, although its user was told that it was refused.

## Cause

Only a refusal by the command itself entered the job's request log, and admission comes before it. A refused submission has no log.

## Fix

An update raises the refusal of its admission inside the command. The registry has the last 64 refused submissions, by request id.

## Cost

One write of the registry for each refused submission. Nodes have no copy of these refusals.

## Test

`tests/controller/test_request_order.py`: the two tests whose controller gains a data root.
