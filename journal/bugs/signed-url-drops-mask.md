# A signed URL lost its loss mask and its index

- **Found by:** the design review, and an independent model tester, leads.
- **Symptom:** With a query in the URL of a token file, a job trained on every token, without a message.
- **Cause:** No sidecar was requested for such a URL, and "not requested" counted as "absent". So did the answer 403 from a server that denies absent
  files too.
- **Fix:** `data/sidecars.py` requests both with the same query, and distinguishes present, absent and denied. A denied mask of a signed URL is
  refused, unless the signature has opened the index or the job states `loss_masks = false`. A source can now state that by itself, since a job could
  otherwise not mix signed web data with masked chats. A started job of an earlier release keeps its files as it read them.
- **Found in that fix:** Another model tester showed two more kinds of query. One selects a version, so the sidecar is 404 with it; it is now requested
  without the query too. One selects the file whatever its name, so the token file was taken for its own index, a regression. A server that also
  answers for an impossible name now counts as denying.
- **Limit:** Without a query, a server that denies absent files gives the same answers for "no mask" and "a private mask", so no client can tell them
  apart. Refusing would stop every job on a public bucket, although its files almost always share one policy. Submission warns instead. A denied index
  needs no warning: without one, the job file must itself state the dtype and the end of a document. A headerless file that is cut at a token boundary
  is byte for byte a valid shorter file, so that cannot be detected either.
- **Cost:** A URL that is signed for one file needs one more line in the job file. Each signed file takes the requests for sidecars that other URLs
  take.
- **Tests:** `tests/data/test_masks.py`, the last five.
