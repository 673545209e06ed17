# `Infinity` in a config's metadata blocked every resume

## Found by

An independent model tester, clients (`clients/infinite_config_value_blocks_resume`).

## Symptom

A config with `"model_max_length": Infinity`, as Python writes it, trained, but both kinds of resume were refused for a
changed model.

## Cause

The config was read with Python's parser, and the job stored as strict JSON, where the value became null.

## Fix

Reading a config gives null there too, after the keys that training uses have been checked. Jobs that are already stored
therefore resume.

## Cost

None.

## Test

`tests/jobs/test_config_settings.py::test_a_job_with_non_finite_metadata_resumes`.
