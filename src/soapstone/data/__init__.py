"""Token files, samples, epoch order and tokenization."""
