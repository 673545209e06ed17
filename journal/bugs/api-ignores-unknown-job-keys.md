# The API dropped unknown keys of a job

## Found by

An independent model tester, clients (`clients/api_ignores_unknown_job_keys`).

## Symptom

A submission or update with `resources.time_limit` or `skip_step` got status 200, and the key had no effect.

## Cause

Most structs of a job ignore unknown fields, because they also decode stored values and responses.

## Fix

A request's job is decoded a second time, with a derived type whose structs forbid unknown fields.

## Cost

A second pass over the body. A list of token files that was seen recently is not read again.

## Test

`test_unknown_key_of_a_job_is_refused` in `tests/controller/test_invalid_requests.py`.
