# Agreement with Transformers

## Problem

Plans are compared with the reference bit by bit, but both use the same kernels. Only an independent
implementation shows that the mathematics is right: 10 AdamW steps within 1e-5 (relative L2 over all
parameters) of Transformers.

## The fixed-point scale: 2^28 was too coarse

The first run, at learning rate 3e-3, failed for 5 of 16 tiny variants, although every parameter's
first gradient agreed. I suspected ordinary float32 noise, and trained PyTorch in float64 as a third
party. For three GPT-2 variants the error was ours, and largest in `c_attn.bias`.

Softmax ignores a constant added to all keys, so without RoPE the key bias has a true gradient of 0.
Adam divides what remains by `epsilon` = 1e-8, and our remainder is the rounding of each token block
to fixed point. Small batches of small blocks (here 256 tokens in blocks of 8) are the worst case.

| Variant, learning rate 3e-3 | 2^28 | 2^30 | 2^32 | PyTorch float32 against float64 |
|---|---|---|---|---|
| gpt2 | 1.7e-5 | 5.3e-6 | 4.0e-6 | 2.9e-6 |
| gpt2, untied, documents | 2.2e-5 | 4.8e-6 | 2.6e-6 | 1.3e-6 |
| gpt2, ReLU, odd head size | 1.9e-5 | 4.9e-6 | 1.3e-6 | 4.9e-7 |
| llama | 2.2e-6 | 2.2e-6 | 2.2e-6 | 1.1e-6 |
| llama, llama3 RoPE, 200 tokens | 5.6e-6 | 5.6e-6 | 5.7e-6 | 1.1e-6 |
| llama, hidden size 192 | 3.1e-4 | 3.1e-4 | 2.9e-4 | 7.3e-5 |

The scale is now 2^30. Each further bit halves the overflow limit and adds a bit to each packed
gradient. At 4M tokens a step, 2^30 leaves 2^18 for a block and 512 for one token's embedding
gradient; 2^32 would leave 128. Dropping the key bias's gradient would be exact too, but needs a
parameter that no pass accumulates into, so I did not build it.

The two other failures were the last two rows, where a step's gradient norm differed by over 1e-4.
The scale does not change their error, and the last one misses 1e-5 in PyTorch against itself. The
test therefore runs the four plain families at 3e-3, the wide model at 3e-4 and the other variants at
1e-3.

## Ten steps alone are a weak test

Initial weights of deviation 0.02 make attention almost uniform, and Adam ignores a gradient's scale.
A second test therefore compares each parameter's gradient, with weights of deviation 0.15. Both sides
parse the same raw config file, so a misread key cannot cancel out.

## Pretrained models: the peer was the less accurate one

On SmolLM2-135M the first loss was 3.557542 against Transformers' 3.557534, and the gradient norms
differed by 1.3e-4. I expected a fault in our loss kernel. Transformers in float64 gave 3.557542; our
gradient was within 8.3e-6 of that run's, and PyTorch's float32 gradient within 1.3e-4. GPT-2 gave
4.7e-6 and 1.3e-4. After 3 steps at 1e-4 the weights differed from PyTorch's by 1.2e-6 and 4.8e-6, and
both exports generated text. These runs used the scale 2^28.

## Config keys: an allowlist

A list of keys to refuse would silently train another model when a new key appears, or when
`num_hiden_layers` falls back to 32 layers. The parser records each key that it reads and refuses the
rest, except listed metadata and neutral values. The cost is that a harmless unknown key must be
deleted by hand. The published configs of SmolLM2-135M, GPT-2 and DistilGPT-2 pass unchanged.

## The reference's overhead

A step of the 1.1B model on 512 tokens and 2 threads took 15.3 s: 14.1 s in kernels, 0.8 s hashing and
0.4 s in the interpreter, with a peak of 26.2 GiB. The first step took 70 s, which includes the first
touch of most of that memory and any compilation. It has not been timed on 32 threads.

## Real input through `train`

| Job, on 3 local nodes | First loss | Transformers | Mean of the last 5 steps |
|---|---|---|---|
| SmolLM2-135M on Shakespeare, 20 steps | 3.4860156 | 3.4860160 | 3.19 |
| A 5M Llama from scratch on OpenWebText, 150 steps | 8.5621289 | 8.5621306 | 6.08 |

Both exports generate in Transformers.

## Details at 095310ed

### Errors by family and on pretrained models

`pytest tests/models/test_transformers_parity.py` trains 38 tiny variants for 10 steps beside
Transformers with `torch.optim.AdamW`, from the same weights and samples and without dropout. It also
compares each parameter's gradient.

| Variants | Learning rate | Relative L2 error over all parameters |
|---|---|---|
| `gpt2` | 3e-3 | 5.5e-6 |
| `llama` | 3e-3 | 2.2e-6 |
| `mistral` | 3e-3 | 1.5e-7 |
| `qwen2` | 3e-3 | 1.5e-6 |
| `qwen3`, `smollm3`, `olmo2`, `gpt_neox`, `gemma3_text` | 1e-3 | 2.8e-6, 1.6e-6, 1.0e-7, 2.1e-6, 2.3e-6 |
| `olmo3`, `qwen3_moe`, `olmoe`, `mixtral` | 1e-3 | 3.0e-7, 3.3e-7, 1.6e-7, 3.7e-7 |
| 5 variants of these: dense layers, no balancing loss, renormalization, documents | 1e-3 | 5.7e-8 to 6.2e-6 |
| `olmo2` and `gemma3_text` with biases | 3e-4 | 1.6e-6, 2.6e-6 |
| 17 others: tying, biases, windows, RoPE scaling, z-loss, odd sizes, document packing | 1e-3 | 7.3e-8 to 1.6e-6 |
| `llama` with hidden size 192 | 3e-4 | 9.1e-7 |

Training amplifies rounding. At 3e-3 the last variant differs by 3e-4, and PyTorch's own float32 and
float64 runs by 7e-5. With experts, rounding can also decide a near-tie in a router differently.

`precision = "bf16"` rounds queries and keys, so it does not suit a model with very large attention scores, such as
Pythia-70M; train such a model in `fp32`. In a tiny `gpt_neox` whose query and key biases add a constant to each score,
the gradient's relative error against float64 was (one batch each):

| Scores near | `fp32` | `bf16` | PyTorch's bfloat16 autocast, with its fused attention |
|---|---|---|---|
| 0 | 2.8e-7 | 0.004 | 0.006 |
| 600 | 5.7e-5 | 0.14 | 0.13 |
| 5,400 | 3.5e-4 | 0.83 | 0.85 |

On pretrained models and 512 tokens of Shakespeare (a manual check), against Transformers in float64:

| Model | First loss | In float64 | Relative L2 error of the gradient | The same for PyTorch in float32 |
|---|---|---|---|---|
| `HuggingFaceTB/SmolLM2-135M` | 3.5575416 | 3.5575419 | 8.3e-6 | 1.3e-4 |
| `openai-community/gpt2` | 4.3411584 | 4.3411572 | 4.7e-6 | 1.3e-4 |

`python -m benchmarks.real_input` trains on 3 local nodes, compares every step with the reference, and
generates from the export in Transformers. One run each, with 2,048 tokens a step:

| Job | First loss | Transformers in float32 | Mean of the last 5 steps |
|---|---|---|---|
| SmolLM2-135M on Tiny Shakespeare, 20 steps | 3.437386 | 3.437369 | 3.21 |
| A 5M Llama from scratch on OpenWebText, 150 steps | 8.555467 | 8.555466 | 6.35 |

## Single steps of sparse models that differ

An independent model tester saw errors of 10 to 20% in single steps in `bf16` and int8, and of 0.2 and 0.4% in a float32 router. Its inputs were not kept. In a model with 256 experts,
the worst parameter had 7.1% in `bf16` and 14% in int8. With PyTorch forced to select our experts, it had 0.8% and 2.3%: rounding decides near-ties in a router differently.
We could not reproduce the two float32 differences, with that model or with tied padding rows; both had less than 1e-6. One tie that is broken differently would explain them.
