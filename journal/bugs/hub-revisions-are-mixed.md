# A job took its config and its weights from two revisions

## Found by

An independent model tester, outside formats (`outside/hub_revisions_are_mixed`).

## Symptom

After one 503, or a push between two requests, a job had the config of one revision, the weights of another, and no
tokenizer.

## Cause

Each download resolved the branch again, and the hub client answers a failed request from its cache without saying so.

## Fix

Later downloads name the commit of the first snapshot, as does a `model.tokenizer` equal to `init_from`. The second one
asks for the small files again, so one failed request cannot leave out a tokenizer that the cache lacked. If there is
still no tokenizer, submission warns: without the hub, an absent file cannot be told from an uncached one.

## Cost

None. After a failed request the job may start from the cached, older revision as a whole, as Transformers would.

## Test

`tests/models/test_hub.py`: `test_all_files_are_of_one_revision` and
`test_one_failed_request_does_not_lose_a_tokenizer_that_the_cache_lacks`.
