"""Named dimensions and the fixed trees that their sums follow."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from soapstone.spec.errors import InputError

MAX_LEAF_COUNT = 1 << 18

TreePath = tuple[int, ...]
"""The branches (0: left, 1: right) that lead from the root of a sum tree to a subtree."""


@dataclass(frozen=True, eq=False)
class Subtree:
    """The indices `start` to `stop` of a dimension, which are summed before any others join."""

    start: int
    stop: int
    path: TreePath
    children: "tuple[Subtree, Subtree] | None" = None

    @property
    def size(self) -> int:
        """The number of indices."""
        return self.stop - self.start

    @cached_property
    def leaves(self) -> "tuple[Subtree, ...]":
        """The leaves, in index order."""
        if self.children is None:
            return (self,)
        return self.children[0].leaves + self.children[1].leaves

    @cached_property
    def boundaries(self) -> NDArray[np.int64]:
        """The leaf boundaries, relative to `start`: from 0 to `size`."""
        return np.array([0, *(leaf.stop - self.start for leaf in self.leaves)], np.int64)

    @cached_property
    def merge_counts(self) -> NDArray[np.int64]:
        """The number of additions after each leaf, when the tree is evaluated on a stack."""
        depth = len(self.path)
        return np.array([count_merges(leaf.path[depth:]) for leaf in self.leaves], np.int64)

    def walk(self) -> "Iterator[Subtree]":
        """Yield this subtree and all subtrees below it, parents first."""
        yield self
        for child in self.children or ():
            yield from child.walk()


def count_merges(path: TreePath) -> int:
    """Return how many subtrees end with the leaf at `path`: its trailing right branches."""
    return next((count for count, branch in enumerate(reversed(path)) if not branch), len(path))


@dataclass(frozen=True, eq=False)
class Dimension:
    """A named feature dimension. Plans cut no subtree of up to `max_whole_size` features."""

    name: str
    root: Subtree
    max_whole_size: int = 0

    @property
    def size(self) -> int:
        """The number of features."""
        return self.root.stop

    @cached_property
    def max_degree(self) -> int:
        """The largest number of parts that the dimension can be cut into."""
        return 1 + sum(map(self._can_cut, self.root.walk()))

    def _can_cut(self, subtree: Subtree) -> bool:
        return subtree.children is not None and subtree.size > self.max_whole_size

    def cut(self, degree: int) -> list[Subtree]:
        """Return `degree` subtrees that cover the dimension, by halving the largest repeatedly."""
        if not 1 <= degree <= self.max_degree:
            raise ValueError(f"degree={degree} of {self.name!r} is not in 1..{self.max_degree}")
        parts = [self.root]
        while len(parts) < degree:
            largest = max(filter(self._can_cut, parts), key=lambda part: part.size)
            index = parts.index(largest)
            parts[index : index + 1] = largest.children or ()
        return parts


def _build_tree(
    start: int, stop: int, path: TreePath, get_unit: Callable[[int], int | None]
) -> Subtree:
    """Halve a range at multiples of `get_unit(size)` until that returns None."""
    unit = get_unit(stop - start)
    if unit is None:
        return Subtree(start, stop, path)
    unit_count = -(-(stop - start) // unit)
    middle = start + (unit_count + 1) // 2 * unit
    left = _build_tree(start, middle, (*path, 0), get_unit)
    return Subtree(start, stop, path, (left, _build_tree(middle, stop, (*path, 1), get_unit)))


def _check_leaf_count(description: str, leaf_count: int) -> None:
    if leaf_count > MAX_LEAF_COUNT:
        raise InputError(f"{description} is {leaf_count}; the limit is {MAX_LEAF_COUNT}")


def build_dimension(name: str, size: int, feature_block: int) -> Dimension:
    """Return a dimension that is halved until no leaf exceeds `feature_block`, which is even.

    Boundaries are multiples of 64, or of a smaller power of two for a small `feature_block`.
    """
    return build_expert_dimension(name, 1, size, feature_block)


def build_expert_dimension(
    name: str, expert_count: int, expert_size: int, feature_block: int
) -> Dimension:
    """Return a dimension that is halved by expert, and each expert like `build_dimension`."""
    size = expert_count * expert_size
    _check_leaf_count(
        f"the {name} size {size} over feature_block = {feature_block}", size // feature_block
    )
    unit = max(2, min(64, 1 << (feature_block.bit_length() - 1) >> 1))

    def get_unit(count: int) -> int | None:
        if count > expert_size:
            return expert_size
        return unit if count > feature_block else None

    return Dimension(name, _build_tree(0, size, (), get_unit))


def build_head_dimension(
    name: str, kv_head_count: int, group_heads: int, head_size: int
) -> Dimension:
    """Return a dimension that is halved by key-value group, then by head. A leaf is one head."""
    _check_leaf_count(f"the number of {name}", kv_head_count * group_heads)
    group_size = group_heads * head_size

    def get_unit(count: int) -> int | None:
        return next((unit for unit in (group_size, head_size) if count > unit), None)

    return Dimension(name, _build_tree(0, kv_head_count * group_size, (), get_unit))


def build_uncut_dimension(name: str, size: int) -> Dimension:
    """Return a dimension with a single leaf."""
    return Dimension(name, Subtree(0, size, ()))
