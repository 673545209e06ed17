#!/bin/sh -e
# A whole recipe at a tiny size. Run it in a copy of this directory.
python write_corpora.py
soapstone tokenize prose.parquet --tokenizer tokenizer --output tokens/prose/
soapstone tokenize code.jsonl.gz --text-key content --tokenizer tokenizer --output tokens/code/ --shard-tokens 100000
soapstone tokenize chats.jsonl --chat --tokenizer tokenizer --output tokens/chats.bin
soapstone tokenize held-out.jsonl --chat --tokenizer tokenizer --output tokens/held-out.bin
soapstone train pretrain.toml --output pretrained --nodes 3
soapstone train pretrain.toml --resume-from pretrained --set steps=45 --set data.sequence_length=256 --set model.overrides.rope_theta=50000 --output extended --nodes 3
soapstone eval extended --data tokens/held-out.bin --packing document --json
soapstone train chat.toml --output tuned --nodes 3
soapstone eval tuned --data tokens/held-out.bin --json
