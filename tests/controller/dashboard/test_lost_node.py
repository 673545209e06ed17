"""What the page and `events` say after a node of a running `train` is killed."""

import json
import re

import pytest
from playwright.sync_api import expect

from tests.controller.dashboard.test_page import sign_in
from tests.support.commands import (
    BackgroundCommand,
    kill_member,
    read_json,
    read_steps,
    run_command,
    write_job_file,
)

pytestmark = pytest.mark.exclusive


def test_a_killed_node_is_named_with_its_job_and_the_step_resumed_from(page, tmp_path):
    job_path = write_job_file(tmp_path, name="pretraining", steps=1_000_000)
    output = tmp_path / "output"
    arguments = ("--output", output, "--nodes", 3, "--cores-per-node", 1, "--strategy", "data")
    with BackgroundCommand(tmp_path / "train.log", "train", job_path, *arguments) as train:
        train.wait_until(lambda: len(read_steps(output)) >= 3)
        cluster = read_json(output / "cluster.json")
        kill_member(cluster["nodes"][1])
        page.goto(cluster["address"])
        sign_in(page, cluster["token"])
        lost = page.locator("#events tr", has_text="node lost").filter(has_text="node1")
        expect(lost).to_contain_text(re.compile(r"\d\d:\d\d:\d\d.*node1.*pretraining"))
        resumed = page.locator("#events tr", has_text="job resumed").filter(has_text="node1").last
        expect(resumed).to_be_visible()
        page.screenshot(path=tmp_path / "queue.png", full_page=True)
        lost.get_by_role("link", name="pretraining").click()
        expect(page.locator("h1")).to_have_text("pretraining")
        page.screenshot(path=tmp_path / "job.png", full_page=True)
        lost.get_by_role("link", name="node1").click()
        expect(page.locator("main h2")).to_have_text("Events of node1")
        lines = run_command("events", output, "--node", "node1", "--json").stdout.splitlines()
        event = next(item for item in map(json.loads, lines) if item["kind"] == "job_resumed")
        expect(resumed).to_contain_text(f"resumed from step {event['step']} on 2 nodes")
        page.set_viewport_size({"width": 390, "height": 844})
        assert page.evaluate("document.documentElement.scrollWidth") == 390
        page.screenshot(path=tmp_path / "phone.png", full_page=True)
        train.wait_until(lambda: len(read_steps(output)) > event["step"])
        before, after = read_steps(output)[event["step"] - 1 : event["step"] + 1]
        assert (before["node_count"], after["node_count"]) == (3, 2)
        train.process.terminate()
        train.wait_for_exit(130)
    text = run_command("events", output, "--follow").stdout
    assert re.search(rf"node_lost +{event['job_id']} step \d+  \[node1\]", text)
    assert event["message"] in text
    assert run_command("events", output).stdout == text
