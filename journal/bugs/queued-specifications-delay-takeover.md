# Large specifications made takeovers fail

## Found by

An independent model tester, stress (`stress/queued_specifications_delay_takeover`).

## Symptom

With 100 queued jobs of 25,000 files, a restarted controller served after 38 s and 7 failed takeovers.

## Cause

A term read the blobs of 100 jobs in one etcd request with a timeout of 2 s, and decoded each waiting job before it
served.

## Fix

A request reads at most 32 values, or 16 MiB, so the total size no longer fails a takeover. Two requests and four
decodings run at a time.

## Failed attempts

Bounded requests alone gave no failed takeover, but took 18 s on two cores. With the concurrency, it took just over the
script's limit of 15 s on four busy cores, so the script still fails.

## Cost

One request for each 32 blobs instead of each 100 jobs. Still open: the time of a takeover grows with the total size of
the unfinished jobs, because each stores its own list of files.

## Test

`tests/controller/metadata/test_blob_reads.py`. The open part is in `tests/known_issues/test_requests.py`.
