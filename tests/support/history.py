"""Generated history rows with the entropy of real ones."""

import math
import random

from msgspec.msgpack import encode

from soapstone.controller.metadata.history import get_row_key
from soapstone.controller.metadata.store import MAX_OPERATIONS, Transaction
from soapstone.optimizer.state import format_digest
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.spec.metrics import StepMetrics


def generate_row(step):
    generator = random.Random(step)
    loss = 2.2 + 8 * (1 + step / 60) ** -0.4
    return HistoryRow(
        metrics=StepMetrics(
            step=step,
            loss=loss + generator.gauss(0, 0.05),
            gradient_norm=generator.uniform(0.2, 1.5),
            learning_rate=1.5e-4 * (1 + math.cos(step / 1e6)),
            target_tokens=2**20,
            validation_loss=loss + 0.1 if step % 2000 == 0 else None,
        ),
        digest=format_digest(generator.getrandbits(256)),
        generation=1 + step // 5000,
        node_count=48,
        committed_at=1.8e9 + 5 * step + generator.random(),
        step_seconds=generator.gauss(5, 0.1),
    )


def store_rows(store, job_id, rows):
    """Write `rows` as their commits would have."""
    for start in range(0, len(rows), MAX_OPERATIONS):
        batch = rows[start : start + MAX_OPERATIONS]
        puts = {get_row_key(job_id, row.metrics.step): encode(row) for row in batch}
        store.apply(Transaction(puts=puts))
