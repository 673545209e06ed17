# Model families

## Problem

The release refused every current family. Its four shared one dataclass of 25 fields, one parser and one builder
with conditionals, and a second description of every tensor's shape for checkpoints. Five more families would
have added about ten flags: two kinds of query and key norm, three positions of norms, a parallel residual and so on.

## The registry

| Option | Result |
|---|---|
| More flags in one builder | Not built. Each family's meaning would be spread over three files. |
| Pass the module's name to each builder call | Not built. Each name would appear once, but exports would list tensors in execution order, and the release's Llama files have both norms of a layer first. |
| A subclass for each family, with a table from operators to modules | Chosen. Shapes and transposition come from the operators, and a parameter without a module is an error. |

For the four older families, the digests of 4 steps, the bytes of `model.safetensors` and `config.json`, and the
strategy, schedule and owners of a `3d` plan for 22 nodes equal the release's.

A mixture of experts overrides `add_mlp`, which gets the layer's index. `StoredTensor.list_runs` is the one mapping from
a chunk's rows to a tensor's; per-expert tensors will need a row range there.

## A weight that all heads share

Qwen3 and Gemma normalize each head with one weight. A plan cuts attention by heads, so several shards contribute
to the same gradient elements for the same tokens, which no earlier operator did.

| Option | Cost |
|---|---|
| Cut the norm only by tokens | The query and the key are redistributed twice in each direction |
| Sum each token's terms up the head tree | An exchange of `head_dim` floats a token, and a second pass |
| Round each (token block, head) to fixed point | No traffic. Chosen. |

Three invariants assumed one term for each block. `term_count` on operators and passes restores them:

- The owner counts token blocks to know that a sum is complete. It would have finished after the first shard.
- The block limit keeps the sum in int64. Each head gets its share of it. Counting heads as uses of the parameter
  would have cost every other parameter 4 bits at 32 heads.
- Recomputation compares accumulators after it cuts features. A part of the heads now verifies only the writes.

OLMo 2 normalizes the whole projection. `RmsNorm` exchanges one float a token forward and two backward when its
features are cut, and keeps its single pass when they are not. Norms over the hidden dimension still have no cut,
because a new dimension would change what existing plan files mean.

## Kernels

One thread, 512 x 2,048 from memory, as a multiple of a copy's 16 to 24 GB/s (`benchmarks/rowwise.py`, a busy machine):

| Kernel | Forward | Backward |
|---|---|---|
| Head norm, heads of 64 / 128 / 256 | 0.66 / 0.70 / 0.75 | 0.64 / 0.70 / 0.76 |
| RMSNorm in the same run | 0.65 | 0.43 |
| Row sums of a cut RMSNorm | 0.88 | 0.40 |
| RoPE on a quarter of each head | 0.88 | |
| Scale | 1.08 | |

The head norm's backward pass adds to the weight's gradient while the head is in registers, where RMSNorm reads its
operands again. Prefetching the next row ahead of the backward row sums gained nothing (0.38), and was removed.
The new branches in RMSNorm, in three alternating runs: forward 0.62, 0.65, 0.85 before and 0.61, 0.61, 0.87 after;
backward 0.38, 0.41, 0.51 and 0.37, 0.40, 0.46.

Memory predictions needed no change. One `train` of each new family (`benchmarks/memory_prediction.py --family`) was
predicted 2.7% to 9.3% above its peak.

## Agreement with Transformers

A Gemma variant missed 1e-5 at a learning rate of 1e-3, although each gradient agreed. Relative L2 errors after 10 steps:

| Variant | 3e-4 | 1e-3 | 3e-3 | PyTorch's float32 against its float64, at 3e-3 |
|---|---|---|---|---|
| `qwen3` | 7.8e-7 | 2.8e-6 | 1.2e-5 | 2.5e-5 |
| `smollm3` | 4.3e-7 | 1.6e-6 | 7.5e-6 | 1.1e-5 |
| `olmo2` | 3.2e-8 | 1.0e-7 | 8.4e-7 | 2.0e-6 |
| `olmo2`, tied, biases, z-loss | 1.6e-6 | 7.7e-6 | 2.4e-5 | 2.1e-5 |
| `gpt_neox` | 6.1e-7 | 2.1e-6 | 5.7e-6 | 3.2e-6 |
| `gemma3_text` | 5.9e-7 | 2.3e-6 | 1.2e-5 | 6.7e-6 |
| `gemma3_text`, scaled RoPE, untied, biases | 2.6e-6 | 1.2e-5 | 3.9e-5 | 1.7e-5 |

In the last row, one element has 95% of the worst tensor's error, and the error is proportional to the learning rate.
That fits a gradient near Adam's `epsilon`, where rounding decides the update. Gemma's norm weights also start at 0,
which shrinks the denominator. The tests run the two variants with biases at 3e-4, and the others at 1e-3.

## Configs

- Keys that Transformers ignores, such as `rope_theta` in GPT-NeoX, are accepted if they repeat the effective key and
  refused otherwise. Honouring them would break parity, and ignoring them would hide a mistake.
- Gemma's `final_logit_softcapping` is refused. The published text configs that I found set it to null.
- I expected a copy of `rope_parameters` to serve as `rope_scaling` in Transformers 4.57.1. Its OLMo 2 refuses any table
  but `{type, factor}`, even the default one, so that family writes its own. YaRN cannot be stated there at all.
  28 exports, from raw configs and from those that version 5 saved, then generated the peer's 30 tokens in both versions.

## Leading padding

OLMo 2 has no norm on the residual stream, so its output norms drop the gradient of leading padding
([gradient-scale](gradient-scale.md)). They test their own input for zero. That would also drop those tokens' true gradient
in a checkpoint with a nonzero padding row and an output projection of exactly zero, until its first update, which
[is fixed](bugs/olmo2-padding-gradient.md).
Gemma has both kinds of norm, and drops it only in those of the stream.

## Details at 095310ed

### Config keys

An absent key has the default that Transformers gives it.

| Family | Implemented keys, besides the sizes |
|---|---|
| All | `tie_word_embeddings`, `initializer_range` |
| `gpt2` | `n_inner`, `n_positions`, `activation_function`, `layer_norm_epsilon`, `attn_pdrop`, `embd_pdrop`, `resid_pdrop`, `scale_attn_weights`, `scale_attn_by_inverse_layer_idx` |
| `gpt_neox` | `hidden_act`, `layer_norm_eps`, `attention_bias`, `attention_dropout`, `hidden_dropout`, `use_parallel_residual`, and `rope_parameters` or `rotary_pct` and `rotary_emb_base` with `rope_scaling` |
| All others | `num_key_value_heads`, `head_dim`, `hidden_act`, `rms_norm_eps`, `attention_dropout`, `pad_token_id`, and `rope_parameters` or `rope_theta` with `rope_scaling` |
| `llama` | `attention_bias`, `mlp_bias` |
| `mistral` | `sliding_window` |
| `qwen2` | `use_sliding_window`, `sliding_window`, `max_window_layers`, `layer_types` |
| `qwen3` | Those of `qwen2`, and `attention_bias` |
| `smollm3` | `no_rope_layers` (1 means that the layer has RoPE), `no_rope_layer_interval`, `use_sliding_window`, `sliding_window`, `layer_types`, `attention_bias`, `mlp_bias` |
| `olmo2` | `attention_bias` |
| `olmo3` | `attention_bias`, `sliding_window`, `layer_types` |
| All with experts | `num_experts` or `num_local_experts` (up to 4,096), `num_experts_per_tok`, `router_aux_loss_coef` |
| `mixtral` | `sliding_window`. A `router_jitter_noise` above 0 is refused. |
| `olmoe` | `norm_topk_prob`, `attention_bias`. `clip_qkv` is refused. |
| `qwen3_moe` | `moe_intermediate_size`, `norm_topk_prob`, `decoder_sparse_step`, `mlp_only_layers`, `attention_bias`, `use_sliding_window`, `sliding_window` |
| `gemma3_text` | `hidden_activation` in place of `hidden_act`, `query_pre_attn_scalar`, `sliding_window`, `sliding_window_pattern`, `layer_types`, `rope_local_base_freq`, `attention_bias` |

- Activations are SiLU, GELU, tanh-approximated GELU and ReLU, under each of Transformers' names.
- RoPE types are `default`, `linear`, `llama3` and `yarn`. `dynamic` and `longrope` are refused.
  `original_max_position_embeddings` defaults to `max_position_embeddings`, so set it before you raise that.
- In `gemma3_text` and `olmo3`, `rope_theta` and `rope_scaling` apply only to layers with full attention. A `rope_scaling` with
  `type` but no `rope_type` is refused, because Transformers does not apply it in these families. So is Gemma's soft-capping.
- All layers of `olmo3` must have one RoPE base, as in Transformers 4. For another than 500,000, set
  `rope_parameters.sliding_attention.rope_theta` as well as `rope_theta`.
- `pad_token_id` defaults to 0 in `gemma3_text`, 1 in the OLMo families and 128004 in `smollm3`. Set it to null for none.
- The embedding row of `pad_token_id` starts at zero and gets no gradient from look-ups. Its
  occurrences in the data still count as targets.
- `gpt2` drops out 10% by default. The masks differ from PyTorch's.
- Metadata and generation settings are kept for the export (`IGNORED_KEYS` in
  `models/config_keys.py`), as are null values and keys that start with `_`.
- Any other key is refused by name, even if Transformers would ignore it: a misspelled key, or
  `sliding_window` in a `llama` config. A redundant key, such as `rope_theta` in `gpt_neox`, must equal the effective one.
- `false` is refused for a feature that the family has anyway: `use_sliding_window` in `mistral`, `olmo3` and `gemma3_text`,
  `attention_bias` in `qwen2` and `gpt2`, and `mlp_bias` in `gpt2` and `gpt_neox`. The config of `init_from` is exempt.

### Overrides

Overrides are checked like the
config, and exports have them. Tables are merged key by key, but a new `rope_type` discards the old type's parameters.
Other spellings of a key follow it (`n_layer`, `rope_parameters.rope_theta`), and `layer_types` repeats its pattern for a
new layer count. An override of a key from which Transformers derives `layer_types` or `no_rope_layers`, such as
`max_window_layers`, removes the saved list. `rope_scaling = {rope_type = "default"}` disables scaling; `false` is refused.

### Operators and checkpoint tensors

Plans name operators as below. A parameter is `OPERATOR.weight` or `OPERATOR.bias`, and a bias is
added by the operator `OPERATOR_bias`. The rows of a matrix are its dimension other than the hidden
one, so import and export transpose where the table says so.

| Operator | GPT-2 | GPT-NeoX | All others |
|---|---|---|---|
| `embedding.tokens`, `embedding.positions` | `wte`, `wpe` | `embed_in` | `embed_tokens` |
| `layers.N.attention.norm` | `ln_1` | `input_layernorm` | `input_layernorm`; none in OLMo 2 and 3 |
| `layers.N.attention.query`, `.key`, `.value` | Thirds of `c_attn`, transposed | Thirds of each head of `query_key_value` | `q_proj`, `k_proj`, `v_proj` |
| `layers.N.attention.query_norm`, `.key_norm` | | | `q_norm`, `k_norm` in the Qwen3 and OLMo families and Gemma |
| `layers.N.attention.query_rotary`, `.key_rotary`, `.core` | No parameters | No parameters | No parameters |
| `layers.N.attention.output` | `attn.c_proj` | `dense`, transposed | `o_proj`, transposed |
| `layers.N.attention.output_norm` | | | `post_attention_layernorm` in OLMo 2, OLMo 3 and Gemma |
| `layers.N.mlp.norm` | `ln_2` | `post_attention_layernorm` | `post_attention_layernorm`; `pre_feedforward_layernorm` in Gemma; none in OLMo 2 and 3 |
| `layers.N.mlp.gate`, `.up` | `c_fc`, transposed | `dense_h_to_4h` | `gate_proj`, `up_proj` |
| `layers.N.mlp.down` | `mlp.c_proj` | `dense_4h_to_h`, transposed | `down_proj`, transposed |
| `layers.N.mlp.router` | | | `mlp.gate`; `block_sparse_moe.gate` in Mixtral |
| `layers.N.mlp.counts`, `.gates`, `balancing_loss` | | | No parameters |
| `layers.N.mlp.experts` | | | `gate.weight`, `up.weight` and `down.weight` have the rows of each expert in turn: `gate_proj`, `up_proj` and the transposed `down_proj`; `w1`, `w3` and `w2` in Mixtral |
| `layers.N.mlp.output_norm` | | | `post_feedforward_layernorm` in OLMo 2, OLMo 3 and Gemma |
| `final_norm`, `head` | `ln_f`, `lm_head` | `final_layer_norm`, `embed_out` | `norm`, `lm_head` |
