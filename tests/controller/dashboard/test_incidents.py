"""What an operator sees of faults on the page, over HTTPS and through a failover.

`pytest -o tmp_path_retention_policy=all` keeps the screenshots in `tmp_path`.
"""

import contextlib
import json
import time

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from soapstone.cli.reports import format_time
from soapstone.client import Client
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.controller.metadata.store import Transaction
from soapstone.controller.metadata.values import encode_stored
from soapstone.controller.timeouts import Timeouts
from soapstone.jobs.resolve import resolve_job
from soapstone.protocol.messages import Heartbeat
from soapstone.spec.job import Resources
from tests.support.browser import issue_trusted_certificate, open_page, sign_in
from tests.support.commands import BackgroundCommand, kill_member, wait_until, write_job_file
from tests.support.controllers import TOKEN, ControllerProcess
from tests.support.ended_jobs import write_finished_jobs
from tests.support.etcd import EtcdCluster
from tests.support.local_clusters import UserSession
from tests.support.simulation.training import build_job
from tests.support.simulation.world import build_node
from tests.support.stub_nodes import run_stub_nodes

pytestmark = pytest.mark.exclusive

LONG_SECRET = "s" * 32
TIMEOUTS = Timeouts(exclusion_seconds=2)


@pytest.fixture
def tls_files(tmp_path):
    return issue_trusted_certificate(tmp_path, "localhost", "localhost")


@pytest.fixture
def page(tmp_path, tls_files):
    with open_page(tmp_path) as page:
        yield page


def test_a_killed_node_a_missing_file_and_a_failover(page, tls_files, tmp_path):
    with contextlib.ExitStack() as stack:
        etcd = stack.enter_context(EtcdCluster(tmp_path, member_count=1))
        options = tls_files | {"etcd": etcd.options, "secret": LONG_SECRET, "timeouts": TIMEOUTS}
        active = stack.enter_context(ControllerProcess(tmp_path / "first", **options))
        wait_until(active.find_channel_address)
        standby = stack.enter_context(ControllerProcess(tmp_path / "second", **options))
        addresses = f"{active.address},{standby.address}"
        client = Client(addresses, TOKEN, 120, tls_files["certificate_file"])
        session = UserSession(addresses, TOKEN)
        session.environment["SOAPSTONE_CA_FILE"] = str(tls_files["certificate_file"])
        nodes = {}
        for name in ("node0", "node1", "node2"):
            command = BackgroundCommand(
                tmp_path / f"{name}.log",
                *("node", "--name", name, "--host", name, "--directory", tmp_path / name),
                *("--count", 1, "--cores-per-node", 1, "--memory-per-node", "2GiB"),
                environment=session.environment | {"SOAPSTONE_SECRET": LONG_SECRET},
                process_group=0,
            )
            nodes[name] = stack.enter_context(command)
        wait_until(lambda: len(client.list_nodes()) == 3)
        job = resolve_job(write_job_file(tmp_path / "long", name="long", steps=10**6), ())
        job = replace(job, resources=Resources(min_nodes=2, priority=1))
        job_id = client.submit_job(job, strategy="data")
        wait_until(
            lambda: len((status := client.get_status(job_id)).nodes) == 3 and status.step > 9
        )

        page.goto(active.address)
        sign_in(page, TOKEN)
        first_step = client.get_status(job_id).step
        killed_at = time.time()
        kill_member({"pid": nodes["node1"].process.pid})
        wait_until(lambda: any(e.kind == "recovered" for e in client.list_events(job_id)))
        lines = session.run("events", "--node", "node1", "--problems", "--json").splitlines()
        *_, loss = (event for event in map(json.loads, lines) if event["kind"] == "node_lost")
        assert loss["job_id"] == job_id
        assert first_step <= loss["step"] < client.get_status(job_id).step
        assert killed_at <= loss["time"] <= time.time()
        expected_cells = [format_time(loss["time"]), "node lost", "node1", job_id]
        expected_cells.append(f"{loss['step']:,}")
        loss_cells = page.locator(f"#events [data-key='{loss['number']}'] td")
        expect(loss_cells).to_contain_text(expected_cells)
        page.screenshot(path=tmp_path / "queue.png", full_page=True)

        shown_events = client.list_events()
        active.process.kill()
        expect(page.locator("#error")).to_contain_text("Not up to date")
        page.goto(f"{standby.address}/#/events?node=node1")
        sign_in(page, TOKEN)
        expect(loss_cells).to_contain_text(expected_cells)
        assert client.list_events()[: len(shown_events)] == shown_events
        page.click("nav >> text=Events")
        expect(page.get_by_text("controller started").nth(1)).to_be_attached()
        page.screenshot(path=tmp_path / "events.png", full_page=True)
        loss_cells.get_by_text("long").click()
        expect(page.locator(".chart").first.locator(".mark").last).to_be_attached()
        assert "node1" in "".join(page.locator(".mark title").all_text_contents())
        page.screenshot(path=tmp_path / "job.png", full_page=True)

        check_a_job_that_only_waits_for_nodes(page, client, job_id, tmp_path)
        page.goto("about:blank")


def check_a_job_that_only_waits_for_nodes(page, client, long_job_id, tmp_path):
    job = resolve_job(write_job_file(tmp_path / "short", name="short"), ())
    job_id = client.submit_job(job)
    (tmp_path / "short/tokens.bin").rename(tmp_path / "tokens.bin")
    client.pause_job(long_job_id)
    page.click("nav >> text=Queue")
    row = page.locator(f"#queue [data-key={job_id}]")
    expect(row).to_contain_text("cannot read")
    client.resume_job(long_job_id)
    wait_until(lambda: client.get_status(job_id).state == "queued")
    (tmp_path / "tokens.bin").rename(tmp_path / "short/tokens.bin")
    expect(row).to_contain_text("starts in about")
    assert "cannot read" not in row.inner_text()
    page.screenshot(path=tmp_path / "waiting.png", full_page=True)


def test_480_nodes_and_10000_jobs(page, tls_files, tmp_path):
    options = tls_files | {"timeouts": Timeouts(silence_seconds=20)}
    directory = tmp_path / "controller"
    with ControllerProcess(directory, **options) as server:
        old_id = server.client.submit_job(build_job(name="an invalid model"))
        server.client.pause_job(old_id)
    with contextlib.closing(SqliteStore(directory / "metadata.sqlite")) as store:
        record = replace(Metadata(store).read_record(old_id), submitted_at=time.time() - 21 * 86400)
        store.apply(Transaction(puts={f"jobs/{old_id}": encode_stored(record)}))
        write_finished_jobs(store, (), build_job(), 10_000)
    heartbeats = {
        build_node(f"node{index:03}", rack=f"rack{index // 40:02}"): Heartbeat()
        for index in range(480)
    }
    with ControllerProcess(directory, **options) as server:
        client = server.client
        with run_stub_nodes(wait_until(server.find_channel_address), heartbeats):
            wait_until(lambda: len(client.list_nodes()) == 480)
            client.resume_job(old_id)
            ended_at = wait_until(lambda: client.get_status(old_id).ended_at)
        wait_until(lambda: sum(e.kind == "node_lost" for e in client.list_events()) == 480)
        port = int(server.address.rpartition(":")[2])
        page.goto(f"{server.address}/#/events?only_problems=true")
        sign_in(page, TOKEN)
        expect(page.locator("#events tbody tr")).to_have_count(50)
        pager_text = page.inner_text(".pager p")
    expect(page.locator("#error")).to_contain_text("Not up to date")
    with ControllerProcess(directory, port=port, **options):
        expect(page.locator("#error")).to_be_hidden()
        assert page.inner_text(".pager p") == pager_text
        page.click("nav >> text=Queue")
        expect(page.locator(".cell")).to_have_count(480)
        tiles = page.locator(".tiles .alarming")
        expect(tiles).to_contain_text(["Failed in 24 hours1", "Jobs without a copy10,000"])
        expect(tiles.last).to_be_in_viewport()
        first_row = page.locator("#ended tbody tr").first
        expect(first_row).to_contain_text("an invalid model")
        expect(first_row).to_contain_text(f"21 d ago{format_time(ended_at)}")
        page.screenshot(path=tmp_path / "queue.png", full_page=True)

        page.click("text=Older jobs")
        expect(first_row).to_contain_text("ended-9900")
        page.go_back()
        page.click("#ended >> text=Next")
        position = page.evaluate("scrollY")
        page.reload()
        expect(first_row).to_contain_text("ended-9950")
        expect(page.locator("html")).to_have_js_property("scrollTop", position)
        page.click("text=1 failed")
        expect(page.locator("main h2")).to_have_text(["Failed jobs"])
        expect(page.locator("#ended a")).to_have_text(["an invalid model"])
        page.goto("about:blank")
