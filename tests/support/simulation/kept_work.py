"""A model of the micro-batches that simulated workers sum, and keep for the next generation."""

from collections import Counter
from math import inf
from types import SimpleNamespace

from soapstone.runtime import kept_work
from soapstone.runtime.kept_work import WorkOffer

MICRO_BATCH_COUNT = 12


class Sums:
    """A worker's accumulators for `step`. `terms` has (micro-batch, generation) for each sum."""

    def __init__(self, step, terms=()):
        self.step = step
        self.terms = list(terms)
        self._end_times = {}

    def start_micro_batches(self, numbers, generation, start_time, seconds):
        """Compute the micro-batches `numbers` one after the other, within `seconds`."""
        for position, number in enumerate(numbers, 1):
            self._end_times[number, generation] = start_time + seconds * position / len(numbers)

    def list_terms(self, now):
        return self.terms + [term for term, end_time in self._end_times.items() if end_time <= now]


class WorkGroup:
    """The sums of one generation's workers, by node index, from `step` on."""

    def __init__(self, generation, step):
        self._generation = generation
        self._first_step = step
        self._offered_terms = {}
        self._sums = {}
        self._agreements = {}
        self._term_counts = {}

    def add_offer(self, node, sums, now):
        """Record the work that the process of `node` has from earlier generations, if any."""
        is_usable = sums is not None and sums.step == self._first_step
        terms = self._offered_terms.setdefault(node, sums.list_terms(now) if is_usable else [])
        return Sums(self._first_step, terms)

    def start_step(self, node, step, now, seconds):
        """Return the sums of `node`, which takes its share of the micro-batches that are left."""
        offered = self._offered_terms
        agreement = self._agreements[step] = self._agreements.get(step) or self._select_offers(step)
        sums = Sums(step, offered[node] if node in agreement.keeping_nodes else ())
        done = {micro_batch for *_, micro_batch in agreement.units}
        remaining = [number for number in range(MICRO_BATCH_COUNT) if number not in done]
        sums.start_micro_batches(remaining[node :: len(offered)], self._generation, now, seconds)
        self._sums[step, node] = sums
        return sums

    def count_terms(self, step):
        """Return how often the workers sum each (micro-batch, generation) of `step`."""
        if step not in self._term_counts:
            sums = (  # A worker's `RunSteps` may still be on the way.
                self._sums.get((step, node)) or self.start_step(node, step, 0.0, 0.0)
                for node in self._offered_terms
            )
            self._term_counts[step] = Counter(term for s in sums for term in s.list_terms(inf))
        return self._term_counts[step]

    def _select_offers(self, step):
        offered = self._offered_terms if step == self._first_step else {}
        lowering = SimpleNamespace(
            roles={node: {0: (node, 0)} for node in offered},
            strategy=SimpleNamespace(stages=[SimpleNamespace(width=1)]),
        )
        offers = [WorkOffer(node, [(0, n) for n, _ in terms]) for node, terms in offered.items()]
        return kept_work.select_offers(offers, lowering)
