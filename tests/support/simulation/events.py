"""A seeded event queue, processes that can crash or freeze, and an unreliable network."""

import heapq
import itertools
import random


class ViolationError(AssertionError):
    """A promise was broken."""


def require(condition, message):
    if not condition:
        raise ViolationError(message)


class EventQueue:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.now = 0.0
        self._events = []
        self._sequence = itertools.count()

    def schedule_at(self, time, callback, *arguments):
        heapq.heappush(self._events, (time, next(self._sequence), callback, arguments))

    def schedule(self, delay, callback, *arguments):
        self.schedule_at(self.now + delay, callback, *arguments)

    def draw_delay(self, mean):
        return self.random.expovariate(1 / mean)

    def run_next_event(self):
        self.now, _, callback, arguments = heapq.heappop(self._events)
        callback(*arguments)

    def run_for(self, seconds):
        deadline = self.now + seconds
        while self._events and self._events[0][0] <= deadline:
            self.run_next_event()
        self.now = deadline


class Process:
    """Events of a dead process are dropped, and those of a frozen one run when it wakes."""

    def __init__(self, queue, name):
        self.queue = queue
        self.name = name
        self.is_alive = True
        self.frozen_until = 0.0

    @property
    def is_responsive(self):
        return self.is_alive and self.queue.now >= self.frozen_until

    def schedule(self, delay, callback, *arguments):
        self.queue.schedule(delay, self.run_event, callback, arguments)

    def run_event(self, callback, arguments):
        if self.is_responsive:
            callback(*arguments)
        elif self.is_alive:
            self.queue.schedule_at(self.frozen_until, self.run_event, callback, arguments)


class Network:
    """`anomaly_rate` of all messages are lost, as many repeated, and as many late and overtaken."""

    def __init__(self, queue):
        self.queue = queue
        self.anomaly_rate = 0.0
        self.blocked = set()
        self.has_had_anomaly = False
        self._arrivals = {}

    def is_reachable(self, first, second):
        return (first, second) not in self.blocked and (second, first) not in self.blocked

    def transmit(self, source, target, callback, *arguments):
        """Run `callback` in the process `target` when the message from `source` arrives."""
        queue = self.queue
        link = (source.name, target.name)
        draw = queue.random.random()
        is_lost = link in self.blocked or draw < self.anomaly_rate
        if is_lost or draw < 3 * self.anomaly_rate:
            self.has_had_anomaly = True
            if not is_lost:
                target.schedule(queue.draw_delay(1.5), callback, *arguments)
            if is_lost or draw < 2 * self.anomaly_rate:
                return
        arrival = max(queue.now + queue.draw_delay(0.01), self._arrivals.get(link, 0.0))
        self._arrivals[link] = arrival
        queue.schedule_at(arrival, target.run_event, callback, arguments)


class Session:
    """The channel between an agent and a controller."""

    def __init__(self, agent, controller):
        self.agent = agent
        self.controller = controller
        self.heard_at = agent.queue.now
