"""The page, `status`, `doctor`, the events and `/metrics` agree without a quorum of witnesses."""

import json

import pytest
from playwright.sync_api import expect

from soapstone.spec.job import Resources
from tests.support.browser import read_metrics, sign_in
from tests.support.commands import wait_until
from tests.support.faults.cluster import TOKEN, Cluster
from tests.support.faults.launcher import Launcher
from tests.support.jobs import build_tiny_job
from tests.support.local_clusters import UserSession

pytestmark = pytest.mark.process

# By copy count, what the page, `status` and `doctor` say.
COPY_TEXTS = {
    1: ("Only one copy of step", "only one copy of step", "chunks with one copy"),
    0: ("No reachable copy of step", "no reachable copy of the last", "with no reachable copy"),
}


def check_reports(page, cluster, job_id, copy_count):
    """Assert that every report has the job as paused with `copy_count` copies."""
    session = UserSession(cluster.address, TOKEN)
    page_text, status_text, doctor_text = COPY_TEXTS[copy_count]
    wait_until(lambda: cluster.client.get_status(job_id).copy_count == copy_count)
    wait_until(lambda: "the metadata" in (cluster.client.get_status(job_id).reason or ""))
    expect(page.locator("#at-risk")).to_contain_text(page_text)
    expect(page.locator("#queue .label")).to_have_text(["paused", "queued"])
    expect(page.locator("#queue .reason")).to_contain_text(["the metadata cannot be stored"] * 2)
    expect(page.locator(".tiles")).to_contain_text("Running jobs01 queued, 1 paused")
    expect(page.locator(".tiles")).to_contain_text(f"a copy{1 - copy_count}1 with fewer than two")
    row = next(line for line in session.run("status").splitlines() if job_id in line)
    assert " paused " in row and status_text in row
    assert ("rebuild" in row) == (copy_count == 0)
    findings = json.loads(session.run("doctor", "--json", status=1))
    assert any(f"{doctor_text}: {job_id}" in finding["message"] for finding in findings)
    assert "paused" in [event.kind for event in cluster.client.list_events(job_id)]
    metrics = read_metrics(cluster.address, TOKEN)
    counts = [metrics["soapstone_jobs", state] for state in ("running", "paused", "queued")]
    assert (counts, metrics["soapstone_underreplicated_jobs",]) == ([0, 1, 1], 1)


def test_all_reports_agree_while_the_witnesses_are_too_few(page, tmp_path):
    job = build_tiny_job(tmp_path, last_step=10**6, resources=Resources(min_nodes=2))
    with Launcher() as launcher, Cluster(launcher, tmp_path / "cluster", 2) as cluster:
        client = cluster.client
        cluster.wait_for_witnesses(cluster.nodes)
        job_id = client.submit_job(job)
        wait_until(lambda: client.get_status(job_id).step > 2)
        client.submit_job(job)
        page.goto(cluster.address)
        sign_in(page, TOKEN)
        expect(page.locator("#queue .label")).to_have_text(["running", "queued"])
        for copy_count, node in zip((1, 0), cluster.nodes, strict=True):
            node.kill()
            check_reports(page, cluster, job_id, copy_count)
        step = client.get_status(job_id).step
        for node in cluster.nodes:
            node.start()
        wait_until(lambda: client.get_status(job_id).step > step + 1)
        expect(page.locator("#at-risk")).to_have_count(0)
        expect(page.locator(".tiles")).to_contain_text("Running jobs11 queued, 0 paused")
        kinds = [event.kind for event in client.list_events(job_id)]
        assert {"recovered", "resumed", "started"} & set(kinds[kinds.index("paused") :])
        page.goto("about:blank")
