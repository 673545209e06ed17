# Heads beyond the kernels' limits crashed at step 1

## Found by

An independent model tester, models (`models/head_limits_not_checked`).

## Symptom

`head_dim = 2048`, or 1,025 query heads in one group, ended `reference` in a traceback.

## Cause

The attention kernels' scratch memory and `combine_tree` have limits that no config check knew.

## Fix

Resolving a job file refuses both by name. The test trains at each limit, so a kernel change that lowers one fails it.
Stored jobs are not checked: a plan that cuts the heads could train a larger group.

## Cost

A new job with such a group is refused, although some plans could run it.

## Test

`tests/jobs/test_config_settings.py::test_heads_train_up_to_their_limits_and_are_refused_beyond`.
