# Every user could read the credentials in every job's URLs

## Found by

Known from reading the code (K40).

## Symptom

`GET /jobs/ID/specification` gave any account the signed URLs and passwords of another user's files. So did reasons and
backup errors in `status`, `queue`, `logs` and the page.

## Cause

Every user may read every job, and URLs were returned as stored.

## Fix

The one function that serves all routes removes user information and query strings from the URLs in a response.
Operators are exempt, and so is an owner who reads its own specification or backup.

## Cost

An owner who is no operator also sees `REDACTED` in its own reasons. A secret in a URL's path is not recognized. Data
roots are still shared by all users.

## Test

`tests/controller/test_url_credentials.py`.
