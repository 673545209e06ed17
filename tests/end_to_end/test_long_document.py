"""A rare, late document of 16,384 tokens fits in the memory that was planned, also after a loss."""

from tests.support.long_document import train_with_lost_node, write_long_document_job

CONFIG = {
    "vocab_size": 101,
    "hidden_size": 32,
    "intermediate_size": 512,
    "num_hidden_layers": 1,
    "num_attention_heads": 1,
    "num_key_value_heads": 1,
}


def test_long_documents_before_and_after_a_replan(tmp_path):
    figures = train_with_lost_node(write_long_document_job(tmp_path, CONFIG, 12), 3, 1)
    assert figures.measured_bytes <= figures.predicted_bytes <= figures.limit_bytes
