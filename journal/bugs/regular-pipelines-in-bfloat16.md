# A bfloat16 job got no regular pipeline

**Symptom.** A sparse 2B model on 96 machines got a plan with stages of 1.5 layers beside stages of only attention, although a plan with one layer a stage simulated about 10% faster.
It was found while making such plans by hand. No result was wrong.

**Cause.** Regular pipelines were cut where at most 1.25 times the fewest bytes cross. In bfloat16 the head's input has half the bytes of the residual stream, so only that cut qualified,
and the model seemed to have no layers. Tests and benchmarks of those pipelines used float32 or int8.

**Fix.** A cut is where only the residual stream's features cross, whatever their encoding (`planner/search/blocks.py`).

**Test.** The bfloat16 cases of `test_each_node_takes_consecutive_stages` and `test_stages_start_at_an_mlp_in_every_precision` need the layers' cuts.
