"""How much of each source a job trains on."""

from collections import Counter

import msgspec

from soapstone.data.sources import (
    build_interleaving,
    count_kept_samples,
    get_mixture,
    split_groups,
)
from soapstone.spec.job import Job


class SourceUsage(msgspec.Struct, frozen=True):
    """What the steps of one job take from the source `name`, which is None for `data.paths`.

    Dropped samples, and the tokens of document packing, are counted by their averages.
    """

    name: str | None
    epochs: float
    sample_count: int
    token_count: int


def list_source_usage(job: Job) -> list[SourceUsage]:
    """Return the usage of each source. A job without token files has none."""
    if not job.data.files:
        return []
    mixture = get_mixture(job)
    interleaving = build_interleaving(mixture)
    starts = interleaving.get_counts(job.start_position)
    stops = interleaving.get_counts(job.get_positions(job.last_step).stop)
    counts: Counter[str] = Counter()
    for source, start, stop in zip(mixture.sources, starts, stops, strict=True):
        if start < stop:
            kept_count = count_kept_samples(source)
            counts[source.name] += (stop - start) * kept_count // source.sample_count
    groups = split_groups(mixture)
    return [
        SourceUsage(
            name=part.name or None,
            epochs=counts[part.name] / sum(map(count_kept_samples, groups[part.name].sources)),
            sample_count=counts[part.name],
            token_count=round(counts[part.name] * part.mean_sample_tokens),
        )
        for part in job.data.list_parts()
    ]


def describe_source_usage(job: Job) -> str:
    """Return a line for each of `[[data.sources]]`, with its epochs and its share of the tokens."""
    usages = list_source_usage(job) if job.data.parts else []
    token_count = max(1, sum(usage.token_count for usage in usages))
    return "".join(
        f"source {usage.name}: {usage.epochs:{'.2f' if usage.epochs >= 0.1 else '.2g'}} epochs, "
        f"{usage.sample_count:,} samples, {usage.token_count / token_count:.1%} of the tokens\n"
        for usage in usages
    )
