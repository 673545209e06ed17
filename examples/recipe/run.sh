#!/bin/sh
# Pretraining, a context extension, chat fine-tuning and an evaluation.
# Run it in a copy of this directory. After an interruption, run the remaining commands.
set -eu

python write_inputs.py
soapstone tokenize prose.jsonl --tokenizer tokenizer --output prose.bin
soapstone tokenize code.jsonl --tokenizer tokenizer --output code.bin
soapstone tokenize math.jsonl --tokenizer tokenizer --output math.bin
soapstone tokenize math-held-out.jsonl --tokenizer tokenizer --output math-held-out.bin
soapstone tokenize chats.jsonl --chat --tokenizer tokenizer --output chats.bin
soapstone tokenize chats-held-out.jsonl --chat --tokenizer tokenizer --output chats-held-out.bin

soapstone train pretrain.toml --output base
soapstone train pretrain.toml --output long --resume-from base --set steps=110 \
    --set data.sequence_length=256 --set optimizer.learning_rate=3e-3 \
    --set model.overrides.max_position_embeddings=256 --set model.overrides.rope_theta=1e5
soapstone train chat.toml --output chat
soapstone eval chat --data chats-held-out.bin
