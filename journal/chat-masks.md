# Finding the assistant's tokens in a chat

## Problem

Fine-tuning needs a loss on replies only. Transformers finds them through `{% generation %}`, which most published templates lack; it then
returns a mask of zeros.

| Option | Fails when |
|---|---|
| Render each prefix of the chat, and take the differences | The template renders a turn differently once another follows, as Qwen3's drops earlier reasoning |
| Search for the reply's text | The user has quoted it, it is empty, or the template trims or splits it. Tool calls have no text. |
| Put markers around each reply | `trim` no longer trims, and a split at `</think>` drops the first marker, so the text is not the one trained |
| Use `{% generation %}` where it exists | Two rules, and templates disagree on whether the role's header is inside |
| Render the whole chat again with a placeholder for one reply | The placeholder changes the template's state or breaks its rules. It was the first choice; see below. |

## The first design: a placeholder

The text before and after the placeholder bounds what depends on that message, whatever the template does with it. The start moves back to the
end of the generation prompt if the chat starts with that prompt, so that a model learns to write its own `<think>`. The end extends to the next
special token if only white space lies between, which covers `<|im_end|>` and Llama 2's ` </s>`. The trained text always comes from the one
unmodified rendering, so a wrong span can never change an id.

The cost is two renderings for each reply, which is quadratic in a chat's turns.

Offsets come from the tokenizer without its post-processor, because the byte-level one trims spaces from them. The date that some templates print
is stored in the checkpoint, so a resumed run writes the same text.

## The present design: markers, and a check of each mask

The placeholder chat was another chat than the record's. Without its tool call, DeepSeek's template printed later turns differently, so tool
results became targets, and Mistral's refused it. Nothing checked the result, so each wrong span was silent.

| Option | Verdict |
|---|---|
| Keep the call in the placeholder, and vary only its name | Not built. It repairs two templates, and still cannot say whose text a span has. |
| Call Transformers for the text and the mask | Not built. Most templates have no blocks, and the workers would import Transformers. |
| Mark each string of each message, and accept the markers only if removing them gives the unmarked text | Chosen |

The earlier objection to markers was that they change what `trim` and `split` do. They go inside the white space and between the reasoning tags,
and the comparison with the unmarked text proves that they changed nothing. They are digits, because `repr` and `tojson` escape private-use
characters. If the texts differ, as when SmolLM3 tests a system message for `/no_think`, each string is tried alone, and those that the template
tests stay unmarked.

One marked rendering thus gives the owner of every printed string. A reply starts at the end of the generation prompt. It ends at the first
terminator after its last string, so a `</answer>` or `</s>` inside the reply ends nothing. Terminators come from a plain chat of two turns (OLMo 3
has two), or from the chat cut after the reply (Llama's `<|eom_id|>`). `{% generation %}` blocks replace both ends, and are checked in the same way.

Joining a list of text parts for a template that prints only strings was rejected: the ids would no longer be those of Transformers. Extending a
block to its terminator was rejected for the same reason. Both are refused, with the remedy.

The first version took the common prefix of the generation prompt and a past reply for the header. With `<think>` in one and `</think>` in the
other, that ended in `<`. The header now ends before a reasoning tag.

### Published templates

TRL ships 220 templates: published ones, and copies with generation blocks. Each rendered 200 to 300 chats of `tests/support/generated_chats.py`.
No accepted chat had another text than Transformers' renderer gives, another span than its blocks, or another role's word in its targets. The copies
are also an independent answer for the inferred spans: with their tags removed, the spans were the same, up to white space, for Llama 3 to 3.2,
Mistral, Qwen2 to Qwen3, OLMo 3, SmolLM2, SmolLM3, Gemma 3, TinyLlama and DeepSeek-R1-Distill. Those refuse only chats that Transformers refuses
too, or whose text the template loses. Among templates of unsupported families, Gemma 4's refuses most tool calls, and GLM's every chat, because it
does not end the last reply. The comparison was of characters; only the tests' own templates were compared by ids.

### Cost

`tokenize --chat` on 3 cores of a shared AMD EPYC (Zen 4), alternately with the fourth release, three runs each:

| Input | Before (s) | After (s) |
|---|---|---|
| 30 MiB of chats with four replies, the benchmarks' template | 10.4 to 12.0 | 9.1 to 9.8 |
| The same, Qwen3's template | 11.2 to 14.6 | 10.4 to 12.1 |
| 12,000 generated chats with tools and reasoning, Qwen3's template | 26.1 to 26.5 | 23.4 to 25.7 |

The first two have the same ids and masks as before. A plain chat now takes two renderings, whatever its length. A reply with a tool call still
takes up to two more, so a long trace of calls stays quadratic.

## Against Transformers

SmolLM2-135M-Instruct was fine-tuned on 200 generated chats for 10 steps of 4 chats, in float32 on Zen 5. All 16,576 ids equal those of
`apply_chat_template`. With the same labels, the losses differ from Transformers with AdamW by at most 4.7e-6, at a loss of 0.49. The largest
relative difference is 6.9e-5, at a loss of 0.0046. The export answers a new question, and stops at `<|im_end|>`.

## Masks in a job

| How a job finds a mask | Result |
|---|---|
| A `mask_paths` list beside `paths`, as OLMo has | Two globs that must sort alike, again for each source and for validation. Forgetting it trains on prompts silently. |
| By the token file's name | Chosen. A job that started before masks existed keeps none, so its digests stay. |

The export's stop ids come from rendering one chat with the stored template, not from a note of `tokenize`, so they are right for masks of any
writer. Backups omit that id, because nodes write them, and no node runs a user's template.

## New tokens

A new row starts as the mean of the checkpoint's rows, so its logit is the mean logit, and the first loss barely moves. Random rows would need
the checkpoint's scale, and a row of zeros can outrank all tokens where logits are negative. The mean is added row by row in float64, which every
CPU does in one order. It is computed where a checkpoint is read, so no converted copy is needed and `verify` repeats it.
