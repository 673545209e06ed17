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
| Render the whole chat again with a placeholder for one reply | Chosen |

The text before and after the placeholder bounds what depends on that message, whatever the template does with it. The start moves back to the
end of the generation prompt if the chat starts with that prompt, so that a model learns to write its own `<think>`. The end extends to the next
special token if only white space lies between, which covers `<|im_end|>` and Llama 2's ` </s>`. The trained text always comes from the one
unmodified rendering, so a wrong span can never change an id.

The cost is two renderings for each reply, which is quadratic in a chat's turns.

Offsets come from the tokenizer without its post-processor, because the byte-level one trims spaces from them. The date that some templates print
is stored in the checkpoint, so a resumed run writes the same text.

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
