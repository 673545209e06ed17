"""In random schedules, no node leaves and nothing is deleted while a stored step needs it."""

import re

import pytest

from soapstone.controller.coordination import departures, draining
from soapstone.controller.replication import repair, trimming
from soapstone.controller.replication.survey import Availability, Survey
from tests.support.simulation import disk
from tests.support.simulation.agent import Agent
from tests.support.simulation.departure_schedule import DepartureSchedule
from tests.support.simulation.events import ViolationError

SCHEDULE_COUNT = 300
BATCH_SIZE = 50


def run_schedule(seed):
    DepartureSchedule(seed, snapshot_interval=(1, 4)[seed // 12 % 2]).run()


@pytest.mark.parametrize("first_seed", range(0, SCHEDULE_COUNT, BATCH_SIZE))
def test_random_departures_and_deletions_lose_no_copy(first_seed):
    for seed in range(first_seed, first_seed + BATCH_SIZE):
        try:
            run_schedule(seed)
        except Exception as error:
            error.add_note(f"run_schedule({seed}) repeats this failure")
            raise


def skip_the_last_host(monkeypatch):
    def find_no_single_host(membership):
        staying = draining.find_staying_hosts(membership)
        no_hosts = staying._replace(hosts=frozenset(), in_service=frozenset())
        return staying if staying.can_commit else no_hosts

    monkeypatch.setattr(departures, "find_staying_hosts", find_no_single_host)


def exit_with_the_session(monkeypatch):
    close_session = Agent.close_session

    def close_and_exit(agent, is_silent=False):
        had_session = agent.session is not None
        close_session(agent, is_silent)
        if had_session and agent.is_leaving:
            agent.kill()

    monkeypatch.setattr(Agent, "close_session", close_and_exit)


def count_leaving_copies(monkeypatch):
    """Give a drained host no copy while a leaving node has the second one."""
    plan_copies = repair.plan_copies

    def plan_without_drained_hosts(placement, members, candidates, *arguments):
        if any(member.is_leaving for member in members.values()):
            candidates = [member for member in candidates if not member.is_drained]
        return plan_copies(placement, members, candidates, *arguments)

    monkeypatch.setattr(repair, "plan_copies", plan_without_drained_hosts)


def trust_verified_keepers(monkeypatch):
    monkeypatch.setattr(disk, "check_keepers", lambda keepers, read_holding: None)


def take_uncounted_for_missing(monkeypatch):
    def get_availability(survey, checkpoint):
        return Availability.AVAILABLE if survey.is_available(checkpoint) else Availability.MISSING

    monkeypatch.setattr(Survey, "get_availability", get_availability)


def keep_no_third_copy(monkeypatch):
    for module in (repair, trimming):
        monkeypatch.setattr(module, "may_keep_three_copies", lambda *arguments: False)


@pytest.mark.parametrize(
    ("mutate", "expected_violation"),
    [
        (skip_the_last_host, "handover: .* on 0 of 1 hosts"),
        (exit_with_the_session, "handover: .* exited"),
        (count_leaving_copies, "hang: a handover did not end"),
        (trust_verified_keepers, "P1: a store deleted chunk .* 0 other copies"),
        (take_uncounted_for_missing, "retention: "),
        (keep_no_third_copy, "hang: kept steps share a pair"),
    ],
)
def test_the_schedules_catch_a_mutant(mutate, expected_violation, monkeypatch):
    mutate(monkeypatch)
    violations = []
    for seed in range(SCHEDULE_COUNT):
        try:
            run_schedule(seed)
        except ViolationError as error:
            violations.append(str(error))
            if re.search(expected_violation, str(error)):
                return
    pytest.fail(f"no schedule found {expected_violation!r}; other violations: {violations[:5]}")
