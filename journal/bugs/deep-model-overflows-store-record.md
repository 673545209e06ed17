# The stores could not confirm the steps of a very deep model

- **Found by:** an independent model tester, limits: `limits/deep_model_overflows_store_record` (H7 of 77115ddf).
- **Symptom:** With over 1,200 sparse layers, every tenth step gave "a record of 37451 bytes exceeds 32768", and the step before it was not deleted.
- **Cause:** A store records the whole checkpoint in a slot of 32 KiB, including the statistics of each layer.
- **Fix:** The controller leaves out more than 1,024 statistics. The history keeps them.
- **Cost:** A step of such a model that `recover --accept-loss` adopts from the stores has no statistics.
- **Test:** `test_the_stores_can_record_a_step_of_the_deepest_model`.
