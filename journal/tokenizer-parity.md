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

## Comparing pipelines by structure

Whether the source's `tokenizer.json` could be exported unchanged was decided by probe text made of its own vocabulary. A normalizer
leaves that text as it is, because the vocabulary was learned after it. So a file with NFKC under `GPT2Tokenizer`, which
Transformers 5 rebuilds without a normalizer, passed: 721 ids were trained, and the exported file gave 451.

| Option | Result |
|---|---|
| More probe text | Finds NFKC and lower-casing, but never a `Replace` of some string. It now decides only the warning. |
| Always export the generic class | The shortest rule, but every Qwen export would need an `auto_map` and a Python file, and lose its class |
| Export unchanged only if the normalizer, pre-tokenizer and model are equal as data | Chosen. A false difference costs only a rewrite. |

Empty strings, nulls and empty sequences count as equal, which keeps DistilGPT2's files unchanged. The comparison found a real case
at once: SmolLM2 splits digits in a pre-tokenizer that Transformers 5 drops, and its exports had kept it.

Jobs that are already stored have the unchanged files. Their model exports are converted when they are written, which costs one load
in Transformers (2.1 to 3.1 s for these three tokenizers, on one Zen 5 core). Backups keep the stored bytes, because a resume finds the
job's blocks in them by hash.

## A tokenizer that was never stored

The first release stored only a path. Six fixes tried to tell from change times whether the directory had been replaced, in 105 lines,
and the last test showed two histories with equal trees and times and different answers. No rule on the file system can be right, so
the path is no longer read. `export --tokenizer` lets the owner state which tokenizer is right, and stores it.

## Stop token and context length

A config without `eos_token_id` gets Llama's 2 in Transformers, so a model trained with `bytes` never stopped. The ids go into
`generation_config.json`, not the config, whose `pad_token_id` affects training and whose text later jobs compare.
Raising `max_position_embeddings` to the trained length would move YaRN's default `original_max_position_embeddings`, so that is stated first.

## Details at 095310ed

### Tokenizers in exports

The exported tokenizer gives the ids that `tokenize` gives. Transformers selects a tokenizer's class partly by
`model_type`, so files that it would read differently beside the job's config are rewritten for its generic class.
With `qwen2`, that takes an `auto_map` and `tokenization_generic.py`; loading needs no `trust_remote_code`.
Settings that 4.57 would read differently are converted: an absent or unknown class becomes the generic one, a byte-level
prefix space is stated, and an `auto_map` to custom code is removed. If Transformers 5 builds another pipeline
than `tokenizer.json` describes, as for Llama 2 and SmolLM2, the export has that pipeline and the generic class.
So it has if the class would add other BOS or EOS ids in 4.57, or would there need a SentencePiece model.
The class's `padding_side` is then stated. A Unigram tokenizer is also rewritten if 4.57 would round its scores, which decide ties.
The generic class cannot parse about 0.1% of the possible scores exactly. A tokenizer with one keeps its class,
and is refused if it must be rewritten for another reason; a job of the first release then exports the rounded score, with a warning.
Exports have the effective pattern instead of `fix_mistral_regex`.
A SentencePiece model (`tokenizer.model`, `spiece.model`, `sentencepiece.bpe.model`, `sentencepiece.model`, `spm.model`)
or a `tekken.json` without `tokenizer.json` is copied unchecked.

A tokenizer's class can give other ids than its `tokenizer.json`, and `tokenize` and submission then warn. If it does so
only because the directory has no `config.json`, the token files could have either ids, and submission is refused:

| The token files have the ids of | Set `model.tokenizer` to |
|---|---|
| `tokenizer.json` | A copy with `"tokenizer_class": "PreTrainedTokenizerFast"` in `tokenizer_config.json` |
| `tokenize` with that directory | A copy from `AutoTokenizer.from_pretrained(DIRECTORY).save_pretrained(COPY)` |
