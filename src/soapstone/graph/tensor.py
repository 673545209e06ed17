"""Activations, parameters and rectangular regions of them."""

from dataclasses import dataclass
from functools import cached_property
from typing import Literal, NamedTuple

from soapstone.graph.dimension import Dimension
from soapstone.graph.encoding import BFLOAT16, FIXED_POINT, FLOAT32, GRID, Encoding

Reduction = Literal["sum", "max"]


class Region(NamedTuple):
    """A rectangle. The rows of an activation are tokens of a micro-batch."""

    row_start: int
    row_stop: int
    column_start: int
    column_stop: int

    @property
    def row_count(self) -> int:
        """The number of rows."""
        return self.row_stop - self.row_start

    @property
    def column_count(self) -> int:
        """The number of columns."""
        return self.column_stop - self.column_start

    @property
    def element_count(self) -> int:
        """The number of elements."""
        return self.row_count * self.column_count

    def get_size_bytes(self, encoding: Encoding) -> int:
        """Return the size of the rectangle's values in `encoding`."""
        return encoding.get_size_bytes(self.row_count, self.column_count)

    def intersect(self, other: "Region") -> "Region | None":
        """Return the common rectangle, or None if there is none."""
        top = self[0] if self[0] > other[0] else other[0]  # Twice as fast as `max`.
        bottom = self[1] if self[1] < other[1] else other[1]
        left = self[2] if self[2] > other[2] else other[2]
        right = self[3] if self[3] < other[3] else other[3]
        return Region(top, bottom, left, right) if top < bottom and left < right else None

    def contains(self, other: "Region") -> bool:
        """Return whether `other` lies inside this rectangle."""
        rows_inside = self[0] <= other[0] and other[1] <= self[1]
        return rows_inside and self[2] <= other[2] and other[3] <= self[3]

    def get_slices(self, outer: "Region") -> tuple[slice, slice]:
        """Return the index of this rectangle in an array that holds `outer`."""
        rows = slice(self[0] - outer[0], self[1] - outer[0])
        return rows, slice(self[2] - outer[2], self[3] - outer[2])


@dataclass(frozen=True, eq=False)
class Tensor:
    """An activation of shape (tokens, features), whose complete values are rounded to `encoding`.

    `reduction` combines partial values. Those are not rounded, so a cut changes no bit.
    """

    name: str
    features: Dimension
    reduction: Reduction = "sum"
    encoding: Encoding = FLOAT32

    @cached_property
    def gradient(self) -> "Tensor":
        """The gradient of the summed loss with respect to this tensor, in the same encoding."""
        return Tensor(f"{self.name}.gradient", self.features, encoding=self.encoding)


@dataclass(frozen=True, eq=False)
class Parameter:
    """A float32 matrix, or a vector stored as one column if `columns` is None.

    `rows` is the dimension that plans usually cut (heads, intermediate features, vocabulary), so
    that chunks, which are bands of rows, lie inside one shard. Initial values are normal with
    `initial_mean` and `initial_deviation`, which may be 0.

    With `is_rounded` or `is_quantized`, passes use only the nearest bfloat16 values, so copies have
    only those. With `is_quantized`, they also round the gradient to a grid, not to fixed point.
    """

    name: str
    rows: Dimension
    columns: Dimension | None
    initial_mean: float
    initial_deviation: float
    is_quantized: bool = False
    is_rounded: bool = False

    @property
    def encoding(self) -> Encoding:
        """The encoding of a copy of the weights. Passes also accept the float32 original."""
        return BFLOAT16 if self.is_quantized or self.is_rounded else FLOAT32

    @property
    def accumulator_encoding(self) -> Encoding:
        """The encoding of the sums of the gradient."""
        return GRID if self.is_quantized else FIXED_POINT

    @cached_property
    def region(self) -> Region:
        """The whole parameter."""
        return Region(0, self.rows.size, 0, 1 if self.columns is None else self.columns.size)
