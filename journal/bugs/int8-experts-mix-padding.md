# In int8, leading padding replaced the gradient of experts

**Found by.** An independent model tester, clients.

**Symptom.** With documents that start with `pad_token_id`, an expert's output matrix had a gradient that was 97% off under a tied embedding and a warm-up, and 4.7e8 times its norm off with biases.

**Cause.** Norms amplify the gradient of those rows, and experts quantized them together with ordinary rows. The [first fix](int8-padding-replaces-gradient.md) assumed that only biases
let that gradient reach an expert, and refused such jobs by looking at the first token of each sample. A tied padding row is tiny but not zero, and documents also start inside samples.

**Fix.** An expert's weight gradient quantizes the padding rows apart from the others, in a second launch of the same kernel. The refusal is deleted.
The second launch runs only for micro-batches that have such rows; its time was not measured.

**Test.** `tests/optimizer/test_leading_padding.py`.
