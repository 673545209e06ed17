# A refusal showed every user the password in a data root

## Found by

An independent model tester, review (`refusal_shows_root_password`).

## Symptom

With the root `http://USER:PASSWORD@HOST/`, any account that submitted a path outside the roots read the password in the error.

## Cause

The refusal lists the roots, and only successful answers to `GET` were redacted.

## Fix

Controllers and nodes list the roots without user information. Every error of the API, and the status that a command returns,
is redacted unless the request is an operator's.

## Cost

A user who is no operator sees `REDACTED` for its own query strings in errors too.

## Test

`tests/controller/test_url_credentials.py`.
