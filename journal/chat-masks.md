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
