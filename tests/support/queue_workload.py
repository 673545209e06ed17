"""A generated workload of modelled jobs, whose decisions are checked as it runs."""

import random

from tests.support.queue_model import (
    add_job,
    add_large_model,
    build_accounts,
    build_model,
    build_reservations,
)


class Workload:
    """Endless jobs of up to five users, with random priorities, quotas and reservations."""

    def __init__(self, seed):
        generator = self.generator = random.Random(seed)
        self.node_count = generator.randint(2, 8)
        self.users = "abcde"[: generator.randint(2, 5)]
        self.reserved_counts = {}
        for _ in range(generator.choice([0, 0, 1, 2, 3])):
            users = "".join(sorted(generator.sample(self.users, generator.randint(1, 2))))
            if (free_count := self.node_count - sum(self.reserved_counts.values())) > 0:
                self.reserved_counts.setdefault(users, generator.randint(1, free_count))
        self.quotas = {
            user: generator.randint(1, self.node_count)
            for user in self.users
            if generator.random() < 0.2
        }
        self.model = build_model(
            self.node_count,
            reservations=build_reservations(**self.reserved_counts),
            accounts=build_accounts(**self.quotas),
        )

    def submit_job(self):
        generator = self.generator
        user = generator.choice(self.users)
        priority = generator.choice([0, 0, 0, 5])
        if generator.random() < 0.2:
            return add_large_model(self.model, user, priority)
        min_nodes = generator.randint(1, self.quotas.get(user, self.node_count))
        max_nodes = generator.choice([min_nodes, generator.randint(min_nodes, self.node_count)])
        return add_job(self.model, user, min_nodes, max_nodes, priority)

    def submit_jobs(self):
        for _ in range(self.generator.randint(2, 9)):
            self.submit_job()
            self.run(self.generator.choice([0, 2, 30]))

    def run(self, seconds):
        deadline = self.model.now + seconds
        while self.model.now < deadline:
            self.model.start_jobs()
            self.check_decision()
            self.model.advance_time(min(deadline, self.model.now + 5))

    def check_decision(self):
        """Assert that no node has two jobs, quotas hold, and no job could use the idle nodes."""
        jobs = self.model.jobs
        grants = self.model.grants
        for node_sets in ([job.nodes for job in jobs], [grants[job.job_id].nodes for job in jobs]):
            assert sum(map(len, node_sets)) == len(frozenset().union(*node_sets))
        granted = {job.job_id: grants[job.job_id].nodes for job in jobs}
        idle_count = self.node_count - sum(map(len, granted.values()))
        taken = frozenset().union(*(job.required_nodes for job in jobs if granted[job.job_id]))
        for job in jobs:
            own_jobs = [other for other in jobs if other.user == job.user]
            quota = self.quotas.get(job.user, self.node_count)
            assert sum(len(other.nodes) for other in own_jobs) <= quota
            usable_count = min(idle_count, quota - sum(len(granted[j.job_id]) for j in own_jobs))
            if not (count := len(granted[job.job_id])):
                assert usable_count < job.resources.min_nodes or job.required_nodes & taken
            else:
                assert usable_count == 0 or count == job.resources.max_nodes

    def list_first_jobs(self):
        """Return each user's first job, unless reservations may keep it from running."""
        first_jobs = {}
        for job in sorted(self.model.jobs, key=lambda job: -job.resources.priority):
            first_jobs.setdefault(job.user, job)

        def is_attainable(job):
            count = sum(n for users, n in self.reserved_counts.items() if job.user not in users)
            may_be_withheld = count and job.required_nodes
            return job.resources.min_nodes <= self.node_count - count and not may_be_withheld

        return list(filter(is_attainable, first_jobs.values()))
