"""A small T5 tokenizer, whose `tokenizer.json` has the pipeline of its class."""

import json
from pathlib import Path

from tokenizers import Tokenizer, decoders, models, pre_tokenizers, processors

UNPARSABLE_SCORE = -15.973526954650879
"""`encode_exact_scores` finds no digits that `tokenizers` parses as this number."""


def write_t5_tokenizer(directory, scores):
    special_tokens = ["<pad>", "</s>", "<unk>"]
    vocabulary = dict.fromkeys(special_tokens, 0.0) | {"▁": -2.0} | scores
    tokenizer = Tokenizer(models.Unigram(list(vocabulary.items()), 2))
    stages = [pre_tokenizers.WhitespaceSplit(), pre_tokenizers.Metaspace()]
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(stages)
    tokenizer.decoder = decoders.Metaspace()
    tokenizer.add_special_tokens(special_tokens)
    tokenizer.post_processor = processors.TemplateProcessing("$A </s>", None, [("</s>", 1)])
    Path(directory).mkdir(exist_ok=True)
    tokenizer.save(f"{directory}/tokenizer.json")
    settings = {"tokenizer_class": "T5Tokenizer", "extra_ids": 0}
    Path(directory, "tokenizer_config.json").write_text(json.dumps(settings))
