# An export had a tokenizer's settings but not its vocabulary

## Found by

An independent model tester, outside formats (`outside/export_omits_sentencepiece_model`). `tekken.json` and
`sentencepiece.bpe.model` were an untried lead.

## Symptom

With `spiece.model` and no `tokenizer.json`, the export's tokenizer loaded and mapped every word to `<unk>`. The other
two names were lost in the same way.

## Cause

The list of tokenizer files had only `tokenizer.model`.

## Fix

It now has the SentencePiece names of Transformers' text tokenizers, and `tekken.json`. Settings without any known
vocabulary get a warning, and are not refused, because some classes need no file. A resume adds these files to a stored
job if nothing else has changed; it would otherwise have reported them as an edit.

## Cost

None.

## Test

`tests/models/test_export_tokenizer.py::test_a_vocabulary_under_another_name_is_exported`.
