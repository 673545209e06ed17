"""The training state of one chunk, its AdamW update and its hash."""
