# Does bfloat16 train as well as float32?

The question is whether rounding matmul and attention operands to bfloat16 moves the validation loss
by more than 1% over 1,000 steps. `benchmarks/precision_loss.py` trains both precisions from the same
seed, on batches of 8 x 256 tokens, and validates every 100 steps on the last 3% of the file.

| Model, 4 layers of width 192 | Text | Seed | Final loss, float32 | bfloat16 | Largest difference |
|---|---|---|---|---|---|
| Llama | OpenWebText, 1.36M tokens of a vocabulary of 5,000 | 1 | 5.0114 | 5.0107 | 0.026% |
| Llama | The same | 2 | 4.9894 | 4.9911 | 0.047% |
| GPT-2, with dropout | Tiny Shakespeare, bytes | 1 | 2.2572 | 2.2570 | 0.009% |

The sign varies, and the seed alone moves the final loss by 0.44%, ten times as much. The models are
small and the learning rate is moderate (1e-3), so this says nothing about instabilities at scale.
