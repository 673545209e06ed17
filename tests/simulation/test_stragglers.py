"""Fault schedules keep every promise while stragglers cause new schedules and evictions."""

from collections import Counter

from soapstone.controller.job.plans import PlanSelector
from soapstone.controller.stragglers import adaptation
from soapstone.protocol import messages
from tests.simulation.schedules import Schedule


def test_schedules_with_stragglers_keep_the_promises(monkeypatch):
    counts = Counter()
    switch, handle = PlanSelector.switch_to_candidate, adaptation.Rebalancer.handle_rebalance

    def count_evictions(plans, *arguments):
        has_switched = switch(plans, *arguments)
        plan = plans.current
        counts["evictions"] += has_switched and len(plan.outline.nodes) < len(plan.offer)
        return has_switched

    def count_rebalances(*arguments):
        counts["rebalances"] += 1
        handle(*arguments)

    monkeypatch.setattr(PlanSelector, "switch_to_candidate", count_evictions)
    monkeypatch.setattr(adaptation.Rebalancer, "handle_rebalance", count_rebalances)
    monkeypatch.setattr(adaptation, "MIN_SEARCH_INTERVAL_SECONDS", 0.5)
    monkeypatch.setattr(adaptation, "SEARCH_INTERVAL_STARTS", 0)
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
    assert min(counts["evictions"], counts["rebalances"]) >= 30, counts
