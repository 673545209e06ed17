# The same ids in `tokenize`, Transformers and exports

## Problem

`tokenize` ran `tokenizer.json` as it is. Transformers does not: it adds the tokens of three other files, and classes such
as `LlamaTokenizer` keep only the vocabulary and merges and build the rest anew.

| Case | Transformers, with EOS | `tokenize` |
|---|---|---|
| A token only in `tokenizer_config.json`, BOS aside | 3, 5, 2 | 3, 0, 0, 0, 2 |
| `a</s>` with a 2023 Llama tokenizer | 3, 4, 2, 2 | 3, 4, 5, 6, 7, 8, 2 |
| A post-processor that adds BOS | 1, 3, 4, 2 | 3, 4, 2 |

The class also depends on the `config.json` beside the files, so a faithful copy in an export could give other ids.

## Options

| Option | `tokenize` of one short text | Exact |
|---|---|---|
| `tokenizer.json` alone | 1.12, 0.92, 0.91 s | No |
| Reimplement the common classes | Not built | For one version: the rules fill several hundred lines, and 5.0.0 and 5.27.1 select different classes for a `llama` config |
| Import Transformers in the command | The import alone takes 5.1 s if PyTorch is installed | Yes |
| Transformers in a child process that cannot import PyTorch | 2.66, 2.55, 2.79 s | Yes; chosen |

The child returns the serialized pipeline, so encoding still uses only the tokenizers library. Resolving a job with a
tokenizer pays the same start, and two loads: 10.4 to 11.9 s for 400,000 ids. `plan`, the `bytes` tokenizer, a resume with
unchanged files, nodes and controllers never start it. The package takes 133 MB.

## Exports

Submission loads the files twice, beside their own config and beside the job's. If the pipelines are equal, the files are
stored unchanged. Otherwise the first pipeline is stored for the generic class, and loaded a third time as a check.

For `qwen2`, Transformers ignores `tokenizer_class`, and applies NFC and its own splitting to any vocabulary. Refusing
other tokenizers would have excluded even `bytes`. It does respect the class of a tokenizer with an `auto_map`, without
running the code. Such an export gave the right ids in 4.57.1, 5.0.0 and 5.27.1.

The exported `bytes` tokenizer read the text `<|endoftext|>` as id 0, where `tokenize` gives 13 bytes. Its EOS is now NUL.

## What failed

- The `auto_map` module first only imported the generic class. With `trust_remote_code=True`, `save_pretrained` then tried
  to copy Transformers' own sources, and crashed. It is now an empty subclass.
- With 5.0.0, 2 of 7 parity cases failed in one run, and none in the next. We suspected the hash seed, wrongly. That version
  guesses a missing `model_type` from the path, and a random temporary name such as `tmpt...` contains `mpt`. The child
  now loads from `.`.

## Input formats

Of 60 variants of a JSON Lines and a text sample, 20 gave the same tokens, 9 were refused with their cause, and 31 gave
other tokens because their text differs (NFD, spaces, other scripts). Of 30 variants of a config, 12 gave the same model
and 18 were refused with the key or position. None crashed.

A `.txt` file that starts with a JSON object stays text, with a warning, as the first release documented. All tokenizers
here are synthetic: hub downloads failed with a timeout error where this was measured.
