# A test of bit flips failed now and then, because it flipped padding

- **Found by:** one failure of `test_flip_in_a_gradient_sum_is_detected` in a whole run of the tests.
- **Symptom:** A flip in a received gradient raised no `CorruptionError`. Flipping each of the first 70 messages in turn showed that in 7 of 140 runs.
- **Cause:** Embedding rows are packed even in a plan that packs nothing else, and their message sometimes arrives first. The test's random bit then lay in
  its padding. Six runs with such a flip gave the metrics and digests of a run without one, so the product was right.
- **Fix:** The unpacked case selects an unpacked message. The packed case already flips a byte that cannot be padding.
