# Keys and options that did nothing, and input without limits

## Problem

The first release accepted requests and then did something else. `plan --address X --nodes 3` planned for the local
machine, `keep_latest = 154` kept 64, and a cosine with `decay_steps` equal to `steps` (Megatron's convention) ended at
37% of the peak rate. Extreme input gave tracebacks or took gigabytes.

## The rule

Refusing everything would break jobs that the manual allows, and a sweep over `steps` legitimately leaves an interval
longer than the job. Warning about everything would leave real mistakes running. So: what the manual allowed still runs,
with one line that says what will happen; what it did not allow is refused.

| Input | Was | Now |
|---|---|---|
| `decay_steps` too long, too short with a floor of 0, or with `constant`; `min_learning_rate` with `constant`; a warm-up longer than the job | Silent | Warning |
| An interval without a multiple in the job; `keep_latest` that the default interval cannot fill; more than 64 due steps | Silent | Warning |
| `eos_token_id` with `concatenate` or with indexes; rack rates without racks; `--search-seed` with a baseline | Ignored | Warning |
| `backup_url` and `time_limit` in `reference`; `--address` with a directory | Ignored | Warning |
| `keep_latest` above 64 (the manual said "at most 64") | Clamped | Refused |
| `plan` with two descriptions of hardware; `train --address`; `--etcd-*` without `--etcd` (ran on SQLite) | Ignored | Refused |
| A misspelled key in a plan file | Ignored | Refused |

`plan --nodes 3` with `SOAPSTONE_ADDRESS` in the environment is a warning, because `local` tells users to export that
variable. The parser's record of each value's source tells the two cases apart.

Letting `keep_latest = 154` take effect was rejected: each kept step is in the record that every commit rewrites. The limit
is checked at submission and update, not in the stored struct, because old metadata with 154 must still decode. The same
holds for the API's zero batch size: the checks reuse the job file's field types instead of annotating `Job`.

## Limits

- Catching `RecursionError` was not enough. 200 levels parse, and fail later in whatever walks the value. A dotted key nests
  without recursion, and tomllib keeps every prefix of it, so a pattern refuses it before parsing.
- A 5,000-digit decimal fails in `int()`, but a hexadecimal one parses, and then fails in the error message that prints it.
- Files are read up to the limit plus one byte, because a pipe has no size.

After those fixes, a sweep set every job key, config key, cluster key and plan field to extreme values, and ran `plan` with
3 GB and 12 s. It found four more failures: `~nouser/x` in a path, `sequence_length = 2^62` with `--without-data`, the same
`micro_batch_tokens`, and a plan without nodes. Planning `sequence_length = 2^20` with `token_block = 8` exceeded the 12 s,
and is left alone: it is a valid job.

## Dependencies

`typer` 0.15 to 0.18 cannot build a `Literal` option; 0.19 can. No test had installed the declared minimum versions, so
`make test` now trains one job with exactly those.
