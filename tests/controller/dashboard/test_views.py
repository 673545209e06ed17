"""The web page's views in headless Chromium. A stub API encodes the protocol's own structs."""

import time
from email.utils import formatdate
from importlib.resources import files
from urllib.parse import unquote, urlsplit

import msgspec
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from soapstone.controller import dashboard
from soapstone.controller.dashboard.curves import Curves, summarize_row
from soapstone.controller.dashboard.picture import draw_job_plan
from soapstone.controller.http.dashboard_routes import PAGE_HEADERS, PlanPicture
from soapstone.planner.planning import plan_job
from soapstone.protocol import api
from soapstone.protocol.events import SEVERITIES, Event
from soapstone.protocol.registry import Quarantine
from soapstone.protocol.speed import Speed
from soapstone.spec.cluster import Cluster
from tests.support.history import generate_row
from tests.support.jobs import build_tiny_job
from tests.support.simulation.world import build_node

pytestmark = pytest.mark.process

MARKUP = "<b>bold</b>"
LONG_NAME = "llama-1b-fineweb-edu-cosine-schedule-warmup-2000-weight-decay-0.1-seed-"
PHONE_VIEWPORT = {"width": 390, "height": 844}


def build_status(job_id, state="running", **overrides):
    row = generate_row(200)
    status = api.JobStatus(
        job_id=job_id,
        name=f"name of {job_id}",
        state=state,
        reason=None,
        is_input_error=False,
        submitted_at=1.7e9,
        generation=1,
        start_step=0,
        step=200,
        last_step=100_000,
        step_fraction=0.0,
        latest=row,
        loss=3.25,
        tokens_per_second=4200.0,
        plan_id=None,
        nodes=("node0",),
        recovery_count=0,
        peak_memory_bytes=2**30,
        copy_count=2,
    )
    return replace(status, **overrides)


def build_node_status(name, **overrides):
    status = api.NodeStatus(node=build_node(name), is_connected=True, is_draining=False)
    return replace(status, **overrides)


class StubSite:
    """Answers every request of `page`. `unlisted_jobs` are older than any listing reaches."""

    def __init__(self, page):
        self.page = page
        self.jobs = [build_status("job0")]
        self.unlisted_jobs = []
        self.nodes = [build_node_status("node0", job_id="job0")]
        self.rows = [generate_row(step) for step in range(1, 201)]
        self.picture = None
        self.events = []
        page.route("**/*", self._handle_request)
        page.add_init_script("sessionStorage.setItem('token', 'test')")

    def open_view(self, fragment=""):
        self.page.goto(f"http://soapstone.invalid/#/{fragment}")
        expect(self.page.locator("main")).not_to_be_empty()

    def refresh_view(self, expected_text):
        self.page.evaluate("document.dispatchEvent(new Event('visibilitychange'))")
        expect(self.page.locator("main")).to_contain_text(expected_text)

    def build_responses(self):
        start_at = time.time() + 10 * 86400
        responses = {
            "nodes": self.nodes,
            "events": self.events,
            "queue": [
                api.build_queue_entry(job, start_at) for job in self.jobs if not job.is_final
            ],
            "jobs": [job for job in self.jobs if job.is_final],
            "summary": api.JobSummary(
                job_counts={},
                underreplicated_count=sum(job.is_underreplicated for job in self.jobs),
                jobs_at_risk=[
                    job for job in self.jobs if job.is_underreplicated or job.backup_error
                ],
                is_counted=True,
            ),
        }
        curves = Curves(list(map(summarize_row, self.rows)), is_complete=True)
        for job in self.jobs + self.unlisted_jobs:
            path = f"jobs/{job.job_id}"
            responses |= {path: job, f"{path}/curves": curves, f"{path}/picture": self.picture}
        return {f"{api.API_PREFIX}/{path}": body for path, body in responses.items()}

    def _handle_request(self, route):
        path = urlsplit(route.request.url).path
        if not path.startswith(api.API_PREFIX):
            file_path = files(dashboard) / (path.lstrip("/") or "static/index.html")
            route.fulfill(path=file_path, headers=PAGE_HEADERS)
        elif path in (responses := self.build_responses()):
            route.fulfill(body=msgspec.json.encode(responses[path]))
        else:
            route.fulfill(status=404, json={"error": f"there is no {path}"})


@pytest.fixture
def site(page):
    yield StubSite(page)
    page.close()


def test_scroll_positions_and_the_selection_survive_a_refresh(page, site):
    page.set_viewport_size({"width": 700, "height": 500})
    site.nodes = [build_node_status("node0", job_id="job0", problem="the disk is full")]
    site.open_view("jobs/job0")
    card = page.locator(".card:has(#nodes-workers)")
    page.locator("#nodes-workers .name").select_text()
    card.evaluate("card => { card.scrollLeft = 40; scrollTo(0, 900); }")
    site.jobs = [build_status("job0", loss=2.5)]
    site.refresh_view("2.5000")
    assert card.evaluate("card => [card.scrollLeft, scrollY]") == [40, 900]
    assert page.evaluate("getSelection().toString()") == "node0"

    page.locator("strong", has_text="2.5000").dblclick(position={"x": 30, "y": 15})
    site.jobs = [build_status("job0", loss=12.75)]
    site.refresh_view("12.7500")
    assert page.evaluate("getSelection().toString()") == "12.7500"


def test_a_job_shows_its_share_of_the_peak_and_the_cause_of_a_slowdown(page, site):
    profile = api.StepProfile(
        step=200,
        step_seconds=10.0,
        predicted_seconds=10.0,
        peak_fraction=0.61,
        slowdown=None,
        task_seconds=8.0,
        max_task_seconds=9.0,
        wait_seconds={},
        sent_bytes={},
    )
    site.jobs = [build_status("job0", profile=profile)]
    site.open_view("jobs/job0")
    site.refresh_view("at 61% of their peak")
    expect(page.locator("main")).not_to_contain_text("Slower than predicted")
    site.jobs = [build_status("job0", profile=replace(profile, slowdown=f"{MARKUP} is slow"))]
    site.refresh_view(f"In step 200, {MARKUP} is slow.")


def test_focus_and_clicks_survive_reordered_rows(page, site):
    site.jobs = [build_status(f"job{index}") for index in range(4)]
    site.open_view()
    link = page.get_by_text("name of job2")
    link.focus()
    for step, order in enumerate(["2301", "1042", "52", "3210"], start=701):
        site.jobs = [build_status(f"job{index}", step=step) for index in order]
        site.refresh_view(f"{step} of")
        assert page.locator("#queue a").all_inner_texts() == [job.name for job in site.jobs]
        assert link.evaluate("link => link === document.activeElement")
    link.hover()
    page.mouse.down()
    site.jobs.reverse()
    page.evaluate("document.onvisibilitychange()")  # Returns when the refresh has ended.
    page.mouse.up()
    expect(page.locator("h1")).to_have_text("name of job2")


def test_the_pager_keeps_its_focus_and_shows_current_rows(page, site):
    site.jobs = [build_status(f"job{index}") for index in range(160)]
    site.open_view()
    page.click("text=Next")
    site.jobs.pop()
    site.refresh_view("51 to 100 of 159")
    page.keyboard.press("Enter")
    assert "101 to 150 of 159" in page.inner_text(".pager")


def test_slow_dead_and_quarantined_nodes_are_problems(page, site, tmp_path):
    quarantine = Quarantine("a core miscomputes", 1.7e9)
    site.nodes = [
        build_node_status("healthy", speed=Speed()),
        build_node_status("drained", is_draining=True),
        build_node_status("slow-cpu", speed=Speed(cpu=0.22), relative_compute_time=1.0),
        build_node_status("slow-disk", speed=Speed(disk=0.22)),
        build_node_status("dead", is_connected=False, is_draining=True),
        build_node_status("defective", quarantine=quarantine, problem=quarantine.describe()),
    ]
    site.open_view()
    table = page.locator("#nodes-problems")
    expect(table.locator(".name")).to_have_text(["defective", "dead", "slow-cpu", "slow-disk"])
    expected_states = ["quarantined", "disconnected", "slow", "slow"]
    expect(table.locator(".label")).to_have_text(expected_states)
    expected_reasons = ["a core miscomputes", "drained", "CPU at 0.22", "disk at 0.22"]
    expect(table.locator(".reason")).to_contain_text(expected_reasons)
    expect(page.locator(".tiles")).to_contain_text("Nodes with problems4")
    page.screenshot(path=tmp_path / "nodes.png", full_page=True)


def test_jobs_at_risk_are_named_on_the_first_screen(page, site, tmp_path):
    site.jobs = [build_status(f"job{index}") for index in range(40)] + [
        build_status("missing", missing_backup_count=9, missing_backup_steps=(50, 100)),
        build_status("failing", backup_error=MARKUP),
        build_status("kept", kept_copy_counts={20: 0, 100: 0, 150: 1}),
        build_status("lost", "finished", copy_count=0),
    ]
    site.open_view()
    expect(page.locator("#at-risk a")).to_contain_text(["lost", "failing", "kept", "missing"])
    expected_problems = [
        "No reachable copy of step 200",
        f"Backup failing: {MARKUP}",
        "No reachable copy of kept steps 20, 100",
        "Only one copy of kept step 150",
        "No backup of steps 50, 100 and 7 more",
    ]
    expect(page.locator(".problem")).to_have_text(expected_problems)
    expect(page.locator(".problem").last).to_be_in_viewport()
    page.screenshot(path=tmp_path / "at_risk.png")
    page.click("#at-risk >> text=name of kept")
    expect(page.locator(".problem")).to_have_text(expected_problems[2:4])


def test_waiting_and_stopped_jobs_show_no_rate(page, site):
    reason = "higher-priority jobs are using the nodes"
    site.jobs += [build_status("job1", "finished"), build_status("job2", "queued", reason=reason)]
    for job in site.jobs:
        site.open_view(f"jobs/{job.job_id}")
        expect(page.locator("h1")).to_have_text(job.name)
        assert ("4.2K" in page.inner_text(".tiles")) == (job.state == "running")
    expect(page.locator("main")).to_contain_text(f"Starts in about 10 d{reason}")


def test_jobs_are_found_by_id_or_name(page, site):
    site.jobs += [build_status("3fa9c1", "failed", name=f"100% {MARKUP}")]
    site.unlisted_jobs = [build_status("77e0b2", "finished")]
    site.open_view()
    expected_ids = {
        "job0": ["job0"],
        "3FA": ["3fa9c1"],
        f"% {MARKUP}": ["3fa9c1"],
        "77e0b2": ["77e0b2"],
        "unknown": [],
    }
    for query, job_ids in expected_ids.items():
        page.fill("#query", query)
        page.press("#query", "Enter")
        expect(page.locator("main h2")).to_have_text([f"Jobs that match “{query}”"])
        assert page.locator("#matches small").all_inner_texts() == job_ids


def test_skipped_steps_are_marked(page, site):
    row = generate_row(201)
    row = replace(row, metrics=replace(row.metrics, loss=None, gradient_norm=None, target_tokens=0))
    site.jobs = [build_status("job0", latest=row, loss=None)]
    site.rows.append(row)
    site.open_view("jobs/job0")
    expect(page.locator(".tiles")).to_contain_text("the step was skipped")
    expect(page.locator(".legend .skipped")).to_have_text("skipped steps: 1")
    assert page.get_attribute(".marks", "d").count("M") == 1
    site.rows = [row]
    site.refresh_view("No step has a value yet")


def test_faults_and_loss_spikes_are_marked(page, site, tmp_path):
    kinds_by_step = {50: "node_lost", 51: "fault", 90: "preempted", 120: "loss_spike", 900: "fault"}
    site.events = [
        Event(
            number=step,
            time=1.7e9,
            kind=kind,
            severity=SEVERITIES[kind],
            message=MARKUP,
            nodes=("node7",),
            job_id="job0",
            job_name="name of job0",
            step=step,
        )
        for step, kind in kinds_by_step.items()
    ]
    site.open_view("jobs/job0")
    chart = page.locator(".chart").first
    expect(chart.locator(".mark")).to_have_count(2)
    expect(page.locator(".legend").first).to_contain_text("faultloss spike")
    expect(chart.locator(".fault title")).to_contain_text(f"step 50: node7: {MARKUP}")
    for kind, step in [("fault", 51), ("spike", 120)]:
        flag = chart.locator(f".{kind} .flag").bounding_box()
        column = chart.locator(".column").nth(step - 1).bounding_box()
        assert flag["x"] < column["x"] + column["width"] / 2 < flag["x"] + flag["width"]
    page.screenshot(path=tmp_path / "marks.png", full_page=True)


def test_back_forward_and_reload_keep_the_page_and_the_scroll_position(page, site, tmp_path):
    job = build_tiny_job(tmp_path)
    plan = plan_job(job, Cluster(tuple(map(build_node, ["node0", "node1"]))), "pipeline")
    site.picture = PlanPicture(draw_job_plan(job, plan), plan.predicted)
    site.jobs = [build_status(f"job{index}", plan_id="plan0") for index in range(160)]
    site.open_view()
    page.click("text=Next")
    link = page.get_by_text("name of job80")
    link.scroll_into_view_if_needed()
    queue_position = page.evaluate("scrollY")
    link.click()
    page.locator("main img").evaluate("image => image.decode()")
    assert page.evaluate("scrollY") == 0
    job_position = page.evaluate("scrollTo(0, 1e6), scrollY")
    assert min(queue_position, job_position) > 500
    for navigate, position, text in [
        (page.go_back, queue_position, "51 to 100 of 160"),
        (page.reload, queue_position, "51 to 100 of 160"),
        (page.go_forward, job_position, "Seconds per step"),
        (page.reload, job_position, "Seconds per step"),
    ]:
        navigate()
        expect(page.locator("main")).to_contain_text(text)
        expect(page.locator("html")).to_have_js_property("scrollTop", position)
    page.click("nav >> text=Queue")
    expect(page.locator(".pager")).to_contain_text("1 to 50 of 160")


def test_the_picture_names_nodes_and_layers(page, site, tmp_path):
    job = build_tiny_job(tmp_path)
    plan = plan_job(job, Cluster(tuple(map(build_node, ["node0", "node1", MARKUP]))), "pipeline")
    site.picture = PlanPicture(draw_job_plan(job, plan), plan.predicted)
    site.jobs = [build_status("job0", plan_id="plan0")]
    site.open_view("jobs/job0")
    page.locator("main img").evaluate("image => image.decode()")
    svg = unquote(page.get_attribute("main img", "src"))
    assert all(text in svg for text in ("embedding to layer", "to head", "node1", "&lt;b&gt;"))
    page.screenshot(path=tmp_path / "picture.png", full_page=True)


def test_a_phone_shows_whole_names_figures_and_legible_charts(page, site, tmp_path):
    page.set_viewport_size(PHONE_VIEWPORT)
    site.jobs = [build_status(f"job{index}", name=f"{LONG_NAME}{index}") for index in range(2)]
    site.open_view()
    for title in ("Job", "State", "Step", "Loss"):
        expect(page.locator(f"#queue [data-title={title}]").first).to_be_in_viewport(ratio=0.99)
    page.screenshot(path=tmp_path / "phone_queue.png", full_page=True)
    for viewport in ({"width": 1280, "height": 800}, PHONE_VIEWPORT):
        page.set_viewport_size(viewport)
        site.open_view()
        link = page.locator("#queue a").first
        assert link.evaluate("link => link.scrollWidth <= link.clientWidth")
        link.click()
        expect(page.locator(".chart")).to_have_count(3)
        scales = page.locator(".chart").evaluate_all("all => all.map(svg => svg.getScreenCTM().d)")
        assert scales == pytest.approx([1, 1, 1], abs=0.05)
        assert page.evaluate("document.documentElement.scrollWidth") == viewport["width"]
    expect(page.locator(".tiles strong").nth(1)).to_be_in_viewport()
    page.screenshot(path=tmp_path / "phone_job.png", full_page=True)


def test_omitted_jobs_are_counted(page, site):
    site.jobs = [build_status("lost", "finished", copy_count=0)]
    summary = api.JobSummary(
        job_counts={}, underreplicated_count=8, jobs_at_risk=site.jobs, is_counted=True
    )
    page.route("**/summary", lambda route: route.fulfill(body=msgspec.json.encode(summary)))
    site.open_view()
    expect(page.locator("main")).to_contain_text("7 more jobs have fewer than two copies")


def test_a_scrolled_page_shows_that_it_is_not_up_to_date(page, site):
    page.set_viewport_size(PHONE_VIEWPORT)
    site.open_view("jobs/job0")
    page.locator("#nodes-workers").scroll_into_view_if_needed()
    page.route("**/api/**", lambda route: route.fulfill(status=502, body="<h1>Bad Gateway</h1>"))
    site.refresh_view("name of job0")
    expect(page.locator("#error")).to_contain_text("Not up to date: 502")
    assert page.evaluate("scrollY") > 200
    assert page.locator("#error").bounding_box()["y"] == 0


def test_older_jobs_begin_at_their_first_page(page, site):
    site.jobs = [build_status(f"job{index}", "finished") for index in range(101)]
    site.open_view()
    page.click("text=Next")
    page.click("text=Older jobs")
    expect(page.locator("main h2")).to_have_text(["Ended jobs"])
    assert "1 to 50 of 100" in page.inner_text(".pager")


def test_times_follow_the_clock_of_the_controller(page, site):
    controller_time = time.time() - 3600
    job = build_status("job0", "queued", submitted_at=controller_time - 7200)
    body = msgspec.json.encode([api.build_queue_entry(job, controller_time + 7200)])
    headers = {"Date": formatdate(controller_time, usegmt=True)}

    def add_date(route):
        path = urlsplit(route.request.url).path
        other = msgspec.json.encode(site.build_responses()[path])
        route.fulfill(body=body if path.endswith("queue") else other, headers=headers)

    page.route("**/api/**", add_date)
    site.open_view()
    assert all(text in page.inner_text("#queue") for text in ("2 h ago", "starts in about 2 h"))


def test_old_figures_go_or_are_marked(page, site):
    site.jobs = [build_status("job0", recomputation_state="running")]
    site.nodes = [build_node_status("node0", speed=Speed(cpu=0.5))]
    site.open_view("nodes")
    assert "of its speed when it last computed" in page.inner_text("main")
    site.open_view("jobs/job0")
    expect(page.locator("h1")).to_have_text("name of job0")
    assert "4.2K" not in page.inner_text(".tiles")
    site.jobs = []
    expect(page.locator("#error")).to_contain_text("there is no")
    assert page.inner_text("main") == ""


def test_blank_names_and_long_input(page, site):
    site.jobs = [build_status("job0", name=" ")]
    site.open_view()
    assert page.inner_text("#queue a") == "job0"
    page.route("**/jobs/xx*", lambda route: route.fulfill(status=400, body="line too long"))
    page.fill("#query", "x" * 9000)
    page.press("#query", "Enter")
    expect(page.locator("main")).to_contain_text("No job matches.")
    page.click("#sign-out")
    page.fill("#token", "x" * 9000)
    page.press("#token", "Enter")
    page.evaluate("document.dispatchEvent(new Event('visibilitychange'))")
    assert page.inner_text("#error") == "A token has at most 8000 characters."


def test_quarantines_and_doubtful_steps_are_named(page, site):
    quarantines = {"node7": Quarantine("core 3 is wrong", 1.7e9)}
    site.jobs = [
        build_status("suspect", suspect_steps=(150, 190), quarantines=quarantines),
        build_status("wrong", "failed", wrong_step=170),
    ]
    site.open_view()
    assert page.locator("#at-risk .problem").all_inner_texts() == [
        "Steps 150 to 190 are suspect and not yet verified",
        "Computed on nodes that are now quarantined: node7",
    ]
    site.open_view("jobs/wrong")
    expect(page.locator("h1")).to_have_text("name of wrong")
    assert page.locator(".problem").all_inner_texts() == ["Step 170 was computed incorrectly"]


def test_a_job_that_never_recovered_shows_no_recovery(page, site):
    site.jobs = [build_status("job0", "failed", recovery_count=3)]
    site.open_view("jobs/job0")
    expect(page.locator(".tiles")).to_contain_text("restarts after faults: 3")
    assert "recover" not in page.inner_text("main")


def test_the_states_of_nodes_follow_the_legend(page, site):
    site.nodes = [
        build_node_status("dead", is_connected=False),
        build_node_status("late", job_id="job0", relative_compute_time=1.3),
        build_node_status("relieved", job_id="job0", relative_compute_time=0.92, speed=Speed(0.5)),
        build_node_status("idle", speed=Speed(0.5)),
    ]
    site.open_view("nodes")
    assert page.locator("td .label").all_inner_texts() == [
        "disconnected",
        "straggler",
        *["slow"] * 2,
    ]
    assert page.locator("[data-title=Problem]").first.inner_text().startswith("not connected")
    assert "A slow node has a part at 0.80" in page.inner_text("main")


def test_the_banner_gives_the_age_of_the_values(page, site):
    page.clock.set_fixed_time(1.7e9)
    site.open_view()
    page.route("**/api/**", lambda route: route.abort())
    page.clock.set_fixed_time(1.7e9 + 112)
    expected = "the controller does not answer. The values are 1 min 52 s old."
    expect(page.locator("#error")).to_contain_text(expected)


def test_variants_of_links_and_singular_counts(page, site):
    site.jobs = [build_status("job0", latest=replace(generate_row(200), node_count=1))]
    site.open_view("jobs/job0/")
    assert page.inner_text("h1") == "name of job0"
    assert "on 1 node\n" in page.inner_text(".tiles")
    for value, title in [("false", "Events"), ("true", "Warnings and errors")]:
        site.open_view(f"events?only_problems={value}")
        expect(page.locator("main h2")).to_have_text([title])


def test_durations_have_whole_units(page, site):
    site.open_view()
    script = "async all => all.map((await import('./static/formats.js')).formatSeconds)"
    expected = {
        0.0123: "12.3 ms",
        59.96: "1 min",
        112.2: "1 min 52 s",
        3599.7: "1 h",
        9e4: "1 d 1 h",
    }
    assert page.evaluate(script, list(expected)) == list(expected.values())
