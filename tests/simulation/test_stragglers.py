"""Fault schedules keep every promise while stragglers cause probes and evictions."""

from collections import Counter

from soapstone.controller.job.plans import PlanSelector
from soapstone.controller.stragglers import search_timers
from soapstone.controller.stragglers.diagnosis import Diagnosis
from soapstone.protocol import messages
from tests.simulation.schedules import Schedule


def test_schedules_with_stragglers_keep_the_promises(monkeypatch):
    counts = Counter()
    set_current, handle_answer = PlanSelector.set_current, Diagnosis.handle_answer

    def count_evictions(plans, plan):
        counts["evictions"] += len(plan.outline.nodes) < len(plan.offer)
        set_current(plans, plan)

    def count_probes(*arguments):
        counts["probes"] += 1
        handle_answer(*arguments)

    monkeypatch.setattr(PlanSelector, "set_current", count_evictions)
    monkeypatch.setattr(Diagnosis, "handle_answer", count_probes)
    monkeypatch.setattr(search_timers, "MIN_INTERVAL_SECONDS", 0.5)
    monkeypatch.setattr(search_timers, "INTERVAL_START_MULTIPLE", 0)
    for seed in range(300):
        schedule = Schedule(seed)
        schedule.world.work = {
            name: messages.StepWork(schedule.random.choice([1.0, 1.0, 4.0]), 100.0)
            for name in schedule.world.agents
        }
        try:
            schedule.run()
        except Exception as error:
            error.add_note(f"with seed {seed}")
            raise
    assert min(counts["evictions"], counts["probes"]) >= 30, counts
