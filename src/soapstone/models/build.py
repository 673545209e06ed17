"""Build the operator graph of a job's model."""

from soapstone.graph.graph import Graph
from soapstone.models.builder import BuildOptions
from soapstone.models.config import check_sequence_length
from soapstone.models.registry import parse_architecture
from soapstone.spec.job import Job


def build_graph(job: Job, cached_shard_count: int = 0) -> Graph:
    """Return the graph of `job.model`, from the token embedding to the loss."""
    model = parse_architecture(job.model.config)
    check_sequence_length(model, job.data.sequence_length)
    options = BuildOptions(
        feature_block=job.feature_block,
        token_block=job.token_block,
        sequence_length=min(job.data.sequence_length, job.max_sample_tokens),
        mean_sample_tokens=job.data.mean_sample_tokens,
        precision=job.precision,
        z_loss=job.z_loss,
        gradient_version=job.gradient_version,
        float32_attention_layers=job.float32_attention_layers,
        has_float32_head=job.has_float32_head,
    )
    return Graph(model.list_operators(options), cached_shard_count)
