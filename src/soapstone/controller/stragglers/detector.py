"""Decides which delays last, and checks whether leaving out their nodes has ended them.

If the cause of a delay is not certain, leaving out its node is a trial. When the delay follows the
job to other nodes, that node returns, and further trials wait for intervals that double.
"""

from collections import deque
from collections.abc import Collection, Sequence
from statistics import fmean, median_low
from typing import NamedTuple

from soapstone.controller.nodes.speeds import MAX_RETRY_DOUBLINGS, MIN_RETRY_SECONDS
from soapstone.controller.stragglers.delays import Delay, DelayMeter, Part

MIN_SLOW_STEP_COUNT = 3
MIN_LOST_SECONDS = 1.5
"""A severe delay must have cost this much, which is about the shortest restart."""

MIN_SLOW_SECONDS = 20.0
"""The duration of the steps after which a milder or an intermittent delay lasts."""

MAX_TRIAL_COUNT = 3
"""So many trials within minutes show a disturbance that comes and goes on all nodes."""

MAX_NORMAL_STEP_COUNT = 1
"""More consecutive steps without the delay end its episode."""


class Straggler(NamedTuple):
    """A `delay` that has lasted for `step_count` steps.

    The other fields are of the last few. `wait_fraction` is the part of a step that the delay costs
    beyond its simulated `speed`.
    """

    delay: Delay
    step_count: int
    mean_step_seconds: float
    max_step_seconds: float
    mean_delay_seconds: float
    wait_fraction: float


class _Episode:
    """The steps in which one part of one node was slow."""

    def __init__(self) -> None:
        self.normal_count = 0
        self._step_count = 0
        self._seconds = 0.0
        self._severe_count = 0
        self._recent: deque[tuple[Delay, float]] = deque(maxlen=MIN_SLOW_STEP_COUNT)

    def add_step(self, delay: Delay, step_seconds: float) -> Straggler | None:
        """Add a slow step, and return the straggler if the delay lasts.

        A CPU's speed is a mean over the step, so one step suffices if it is long without the delay.
        """
        self._severe_count = delay.is_severe * (1 + self._severe_count * (not self.normal_count))
        self.normal_count = 0
        self._step_count += 1
        self._seconds += step_seconds
        self._recent.append((delay, step_seconds))
        severe_seconds = self._severe_count * median_low(item.seconds for item, _ in self._recent)
        is_lasting = self._severe_count >= MIN_SLOW_STEP_COUNT and severe_seconds > MIN_LOST_SECONDS
        is_long = 2 * (step_seconds - delay.seconds) > MIN_SLOW_SECONDS
        if self._step_count >= MIN_SLOW_STEP_COUNT or (is_long and delay.part is Part.CPU):
            is_lasting |= self._seconds >= MIN_SLOW_SECONDS
        if not is_lasting:
            return None
        mean_seconds = fmean(seconds for _, seconds in self._recent)
        return Straggler(
            delay,
            self._step_count,
            mean_seconds,
            max_step_seconds=max(seconds for _, seconds in self._recent),
            mean_delay_seconds=fmean(item.seconds for item, _ in self._recent),
            wait_fraction=fmean(item.wait_seconds for item, _ in self._recent) / mean_seconds,
        )


class _Trial(NamedTuple):
    """Node `name` is left out, and `next_names` are tried if that fails."""

    name: str
    next_names: frozenset[str]
    normal_count: int = 0


class StragglerDetector:
    """Follows the delays of one job across its runs. `meter` measures them."""

    def __init__(self) -> None:
        self.meter = DelayMeter()
        self._meter_key: object = None
        self._episodes: dict[tuple[str, Part], _Episode] = {}
        self._trials: dict[Part, _Trial] = {}
        self._last_names: dict[Part, frozenset[str]] = {}
        self._backoffs: dict[Part, tuple[float, int]] = {}  # Its end, and the trial count.

    def select_meter(self, key: object) -> DelayMeter:
        """Return the `meter`, which is new if `key` has changed: the timings then differ."""
        if key != self._meter_key:
            self._meter_key = key
            self.meter = DelayMeter()
        return self.meter

    def add_step(
        self, delays: Sequence[Delay], step_seconds: float, names: Collection[str], now: float
    ) -> tuple[list[Straggler], list[str]]:
        """Add the `delays` of a step on the nodes `names`.

        Return the stragglers, and the nodes that a failed trial has shown to be healthy.
        """
        current = {
            (delay.name, delay.part): delay
            for delay in delays
            if delay.is_certain or now >= self._backoffs.get(delay.part, (now, 0))[0]
        }
        for key in self._episodes.keys() - current.keys():
            self._episodes[key].normal_count += 1
            if self._episodes[key].normal_count > MAX_NORMAL_STEP_COUNT or key[0] not in names:
                del self._episodes[key]
        stragglers = [
            straggler
            for key, delay in current.items()
            if (straggler := self._get_episode(key).add_step(delay, step_seconds))
        ]
        healthy_names = []
        for part, trial in list(self._trials.items()):
            if trial.name in names:
                continue
            suspects = [item.delay for item in stragglers if item.delay.part is part]
            if any(not delay.is_certain or delay.name in trial.next_names for delay in suspects):
                healthy_names.append(trial.name)
                stragglers = self._end_failed_trial(part, stragglers, now)
                healthy_names += [d.name for d in suspects if part is Part.CPU]
            elif all(key[1] is not part for key in current):
                self._trials[part] = trial._replace(normal_count=trial.normal_count + 1)
                if trial.normal_count + 1 >= MIN_SLOW_STEP_COUNT:
                    del self._trials[part]
                    self._count_trial(part, now, has_failed=False)
        return stragglers, healthy_names

    def record_eviction(self, delay: Delay) -> None:
        """Note that the job leaves out the node of `delay`."""
        is_last = delay.name in self._last_names.pop(delay.part, ())
        if not delay.is_certain:
            self._trials[delay.part] = _Trial(delay.name, frozenset() if is_last else delay.peers)

    def _get_episode(self, key: tuple[str, Part]) -> _Episode:
        return self._episodes.setdefault(key, _Episode())

    def _end_failed_trial(
        self, part: Part, stragglers: list[Straggler], now: float
    ) -> list[Straggler]:
        """Return the `stragglers` that remain: of `part`, those that the trial has left to try."""
        names = self._last_names[part] = self._trials.pop(part).next_names
        remaining = [s for s in stragglers if s.delay.part is not part or s.delay.name in names]
        if all(straggler.delay.part is not part for straggler in remaining):
            self._count_trial(part, now, has_failed=True)
            self.meter.clear_baseline(part)
        return remaining

    def _count_trial(self, part: Part, now: float, has_failed: bool) -> None:
        """Suspend the trials of `part` after a failed one, or if they are frequent."""
        ends_at, count = self._backoffs.get(part, (now, 0))
        if now - ends_at > 4 * _compute_backoff_seconds(count):
            count = 0
        count = max(count + 1, MAX_TRIAL_COUNT * has_failed)
        seconds = _compute_backoff_seconds(count) * (count >= MAX_TRIAL_COUNT)
        self._backoffs[part] = (now + seconds, count)


def _compute_backoff_seconds(trial_count: int) -> float:
    return MIN_RETRY_SECONDS * 2.0 ** min(
        max(0, trial_count - MAX_TRIAL_COUNT), MAX_RETRY_DOUBLINGS
    )
