"""The web page in headless Chromium, and `/metrics`.

`pytest -o tmp_path_retention_policy=all` keeps the screenshots in `tmp_path`.
"""

import contextlib

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from soapstone.controller.environment import RecordWrite
from soapstone.controller.metadata.history import pack_block
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol.api import Specification
from soapstone.protocol.checkpoint import CheckpointMetadata, ChunkShard, StateKey
from soapstone.protocol.encoding import compress_value
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.messages import Heartbeat
from soapstone.protocol.record import JobRecord, StoredCheckpoint
from tests.support.browser import read_metrics, send_get, sign_in
from tests.support.commands import wait_until, write_job_file
from tests.support.controllers import TOKEN, ControllerProcess
from tests.support.history import generate_row, store_rows
from tests.support.jobs import build_tiny_job
from tests.support.local_clusters import start_local
from tests.support.simulation.world import build_node
from tests.support.stub_nodes import run_stub_nodes

pytestmark = pytest.mark.exclusive

MARKUP_NAME = '<img src=x onerror="document.title=1"> & <b>naïve</b>'


def test_a_running_job(page, tmp_path):
    job_path = write_job_file(tmp_path, name=MARKUP_NAME, steps=1_000_000)
    with start_local(tmp_path / "cluster") as session:
        address, token = (session.environment[f"SOAPSTONE_{key}"] for key in ("ADDRESS", "TOKEN"))
        job_id = session.run("submit", job_path, "--strategy", "pipeline").strip()
        session.wait_for_step(job_id, 120)
        for path in ("metrics", f"api/v1/jobs/{job_id}/curves", f"api/v1/jobs/{job_id}/picture"):
            assert send_get(f"{address}/{path}", "wrong").status_code == 401
        urls = []
        page.on("request", lambda request: urls.append(request.url))
        page.goto(address)
        sign_in(page, "wrong")
        expect(page.locator("#error")).to_contain_text("token")
        expect(page.locator("main")).to_be_empty()
        page.screenshot(path=tmp_path / "sign_in.png")
        sign_in(page, token)
        expect(page.locator("#queue a")).to_have_text(MARKUP_NAME)
        expect(page.locator("#queue .label")).to_have_text("running")
        expect(page.locator("#queue td").nth(1)).to_have_text("operator")
        page.screenshot(path=tmp_path / "queue.png", full_page=True)

        page.click("#queue a")
        expect(page.locator("h1")).to_have_text(MARKUP_NAME)
        expect(page.locator(".chart .line")).to_have_count(4)
        expect(page.locator(".tiles")).to_contain_text("the predicted")
        expect(page.locator("#nodes-workers tbody tr")).to_have_count(3)
        expect(page.locator("main img")).not_to_have_js_property("naturalWidth", 0)
        picture = send_get(f"{address}/api/v1/jobs/{job_id}/picture", token).json()["svg"]
        assert all(text in picture for text in ("Stage 0: embedding", "layer ", "node2"))
        step = page.locator(".tiles strong").first
        expect(step).not_to_have_text(step.inner_text())
        page.screenshot(path=tmp_path / "job.png", full_page=True)
        assert (page.title(), page.locator("b").count()) == ("Soapstone", 0)
        assert all(url.startswith(address) and token not in url for url in urls)

        metrics = read_metrics(address, token)
        assert metrics["soapstone_jobs", "running"] == 1
        assert metrics["soapstone_job_step", *sorted([job_id, MARKUP_NAME])] >= 120
        ratios = [metrics["soapstone_node_relative_compute_time", f"node{i}"] for i in range(3)]
        assert sorted(ratios)[1] == 1
    expect(page.locator("#error")).to_contain_text("Not up to date")
    page.click("#sign-out")
    expect(page.locator("main")).to_be_empty()


def write_metadata(directory, job, job_count, step_count):
    """Store cancelled jobs. The last one has committed `step_count` steps."""
    directory.mkdir()
    with contextlib.closing(SqliteStore(directory / "metadata.sqlite")) as store:
        metadata = Metadata(store)
        blob = compress_value(Specification(job))
        term = metadata.begin_term(metadata.read_leadership(), "test")
        metadata.write_nodes(term, [build_node("node0999", rack="rack24")])
        for index in range(job_count):
            record = JobRecord(
                job_id=f"job{index}",
                name=f"sweep-{index}",
                submitted_at=1.7e9 + index,
                start_step=0,
                last_step=step_count,
                specification_id=hash_bytes(blob),
                state="cancelled",
            )
            blobs = {record.specification_id: blob}
            if index == job_count - 1:
                checkpoint = CheckpointMetadata(
                    key=StateKey(step_count, 1),
                    chunk_count=1,
                    job_hash="",
                    row=generate_row(step_count),
                )
                placement = compress_value((ChunkShard(((0, 1),), ()),))
                blobs[hash_bytes(placement)] = placement
                record = replace(record, latest=StoredCheckpoint(checkpoint, hash_bytes(placement)))
            metadata.write_record(term, RecordWrite(expected=None, record=record, blobs=blobs))
        store_rows(store, record.job_id, list(map(generate_row, range(1, step_count + 1))))
        while pack_block(store, record.job_id, step_count):
            pass


def slow_down_node(route):
    """Stub nodes compute nothing, so the response is edited to contain a straggler."""
    nodes = route.fetch().json()
    nodes[123]["relative_compute_time"] = 1.9
    route.fulfill(json=nodes)


def test_a_thousand_nodes_and_a_hundred_thousand_steps(page, tmp_path):
    write_metadata(tmp_path / "controller", build_tiny_job(tmp_path), 120, 100_000)
    heartbeats = {
        build_node(f"node{index:04}", rack=f"rack{index // 40:02}"): Heartbeat(
            memory_bytes=2**26,
            free_disk_bytes=2**30,
            store_error="the disk is full" if index == 500 else None,
        )
        for index in range(999)
    }
    with (
        ControllerProcess(tmp_path / "controller", timeouts=Timeouts(silence_seconds=20)) as server,
        run_stub_nodes(wait_until(server.find_channel_address), heartbeats),
    ):
        page.route("**/api/v1/nodes", slow_down_node)
        wait_until(lambda: len(server.client.list_nodes()) == 1000)
        page.goto(server.address)
        sign_in(page, TOKEN)
        expect(page.locator(".cell")).to_have_count(1000)
        expect(page.locator("#nodes-problems .name")).to_have_text(
            ["node0500", "node0999", "node0123"]
        )
        expect(page.locator("#nodes-problems")).to_contain_text("the disk is full")
        expect(page.locator("#ended tbody tr")).to_have_count(50)
        page.screenshot(path=tmp_path / "queue.png", full_page=True)

        page.click("text=sweep-119")
        expect(page.locator(".column title").last).to_contain_text("step 100,000")
        expect(page.locator(".legend").first).to_contain_text("256 steps")
        assert page.locator("main *").count() < 3000
        page.emulate_media(color_scheme="dark")
        page.screenshot(path=tmp_path / "job.png", full_page=True)

        page.click("nav >> text=Nodes")
        page.click("text=Next")
        expect(page.locator(".pager")).to_contain_text("51 to 100 of 1000")
        page.set_viewport_size({"width": 420, "height": 800})
        assert page.evaluate("document.documentElement.scrollWidth") == 420
        metrics = read_metrics(server.address, TOKEN)
        assert sum(value for key, value in metrics.items() if "connected" in key[0]) == 999
        assert metrics["soapstone_node_healthy", "node0500"] == 0
        page.unroute_all(behavior="ignoreErrors")
        page.goto("about:blank")
