# Object stores that fail, and credentials in files

## Retries

With status 503 on every 15th S3 request, 2 of 9 runs on 101 files had ended with an error, although botocore and s3fs both retry. Logging
the header `amz-sdk-request` showed why, in another 9 runs of which one failed. A run makes 3,300 requests, and botocore tries each three times.
With concurrent requests, about 220 need a second attempt and 14 a third, so up to one request a run fails all three. s3fs would go on, but it
looks for the text `SlowDown`, and the answer to a HEAD request has no body.

| Option | Why not |
|---|---|
| More attempts in botocore's config | It overrides the user's config, does nothing for HTTP, and reloads no credentials |
| Rely on fsspec for HTTP | Only recent versions retry, and not the streamed read of a config |
| **One decorator on the five functions that make requests, and on the upload of one file** | |

**Failed first version.** It stacked on fsspec's own HTTP retries, and a lasting outage took 41 to 44 s to report. That exceeds the stall timeout, so the
job would have restarted and blamed nodes instead of pausing. fsspec's are now off, and no retry starts more than 5 s after the first failure. The
window begins at the failure, not at the call, because an upload can fail after minutes.

## Credentials that expire

A backup of 365 GB outlasts an hour's credentials. Each attempt used one client, and began again from the first file, so none ever completed.
Now each file gets a new client, and S3's status 400 drops the cached ones. That also serves a worker that reads its corpus for three weeks.

A later attempt skips files that are already there. Their size is no proof, since another history of the same job has files of the same names and sizes.
An ETag is no hash of the content for multipart or encrypted objects. A separate list of finished files can go stale between two writers. So the
checksum is in each object's own metadata, which is written atomically with it. That costs one more read of the staged file. The attempt still
stages the whole step again.

## Rights

`makedirs` was what created misspelled buckets, and it needed rights on the whole bucket. S3 has no directories, so the call is gone there.

Listing incomplete uploads also needs a right on the whole bucket. Three mechanisms aborted them (after a backup, at a node's start, and on a message
from the controller), and a case was still open. S3 has a lifecycle rule for exactly this. All three are deleted, and `doctor` checks for the rule.

## Credentials in files

`state.json` is meant to be shared, so it has the job without the user information and queries of its URLs. The rule applies to every string, so that it covers
fields that are added later. Only the model's configs are exempt: a resume compares them, and the export has them anyway. A resume
matches files by content, and takes its URLs from the job file. `job.json` must keep working URLs, so it is private instead, as is `logs/`,
where errors quote URLs.
