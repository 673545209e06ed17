"""Verifies the rotary tables, which all steps of a worker read."""

from collections.abc import Iterable

from soapstone.graph.operator import Operator
from soapstone.graph.operators.rotary import list_rotary_tables
from soapstone.runtime.integrity.check import IntegrityCheck


class RotaryTableCheck(IntegrityCheck):
    """Compares the tables of `operators` with their checksums after each batch."""

    def __init__(self, operators: Iterable[Operator]) -> None:
        self._tables = list_rotary_tables(operators)

    def verify_batch(self) -> None:
        """Raise CorruptionError if a table has changed since it was computed."""
        for table in self._tables:
            table.verify_values()
