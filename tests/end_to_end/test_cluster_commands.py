"""The client commands against `soapstone local`, and against separately started members."""

import contextlib
import json
import os
import signal

import psutil
import pytest
import requests
import torch
from safetensors.torch import load_file
from transformers import AutoModelForCausalLM

from soapstone.spec.cluster_file import read_cluster
from tests.support.commands import (
    BackgroundCommand,
    check_equals_reference,
    get_refusal,
    kill_member,
    read_json,
    read_results,
    read_steps,
    run_reference,
    wait_until,
    write_job_file,
)
from tests.support.etcd import write_certificate
from tests.support.local_clusters import UserSession, start_local


@pytest.fixture(scope="module")
def session(tmp_path_factory):
    with start_local(tmp_path_factory.mktemp("local") / "cluster") as session:
        yield session


def test_submit_logs_and_export(session, tmp_path):
    job_path = write_job_file(tmp_path, steps=12, checkpoint={"keep_every": 5, "keep_latest": 2})
    reference = run_reference(job_path)
    (job_id,) = session.run("submit", job_path, "--wait", "--output", tmp_path / "a").splitlines()
    check_equals_reference(tmp_path / "a", reference)
    assert len(session.run("logs", job_id, "--output", tmp_path / "b").splitlines()) == 13
    check_equals_reference(tmp_path / "b", reference)
    assert read_json(tmp_path / "b/summary.json") == read_json(tmp_path / "a/summary.json")
    lines = session.run("logs", job_id, "--follow", "--json").splitlines()
    assert list(map(json.loads, lines)) == read_steps(tmp_path / "a")
    assert session.run("status", job_id).splitlines()[1].split()[:4] == [
        *(job_id, "job", "finished", "12/12")
    ]
    checkpoints = {row["step"]: row["digest"] for row in session.get_report("checkpoints", job_id)}
    assert checkpoints == {step: read_steps(reference)[step - 1]["digest"] for step in (5, 10, 12)}

    session.run("export", job_id, "--output", tmp_path / "half", "--dtype", "bfloat16")
    assert AutoModelForCausalLM.from_pretrained(tmp_path / "half").dtype == torch.bfloat16
    exported = load_file(tmp_path / "half/model.safetensors")
    for name, weights in load_file(reference / "model/model.safetensors").items():
        assert torch.equal(exported[name], weights.bfloat16())
    session.run("export", job_id, "--output", tmp_path / "absent", "--step", 3, status=2)

    session.run("export", job_id, "--output", tmp_path / "backup", "--step", 5, "--full-state")
    for start_step, origin in [(10, [job_id, "--step", 10]), (5, [tmp_path / "backup"])]:
        output = tmp_path / f"from{start_step}"
        session.run("submit", job_path, "--resume-from", *origin, "--wait", "--output", output)
        assert read_results(output) == read_results(reference)[start_step:]


def test_job_life_cycle(session, tmp_path):
    job_path = write_job_file(tmp_path, steps=1_000_000)
    submit = ("submit", job_path, "--idempotency-key", "once")
    job_id = session.run(*submit).strip()
    assert session.run(*submit).strip() == job_id
    session.wait_for_step(job_id, 2)
    assert [job["job_id"] for job in session.get_report("queue")] == [job_id]
    wait_until(lambda: "of the cores' peak, predicted" in session.run("status", job_id))
    profile = wait_until(lambda: session.get_report("status", job_id)["profile"])
    assert profile["peak_fraction"] > 0 and profile["sent_bytes"]["StoredState"] > 0
    assert profile["task_seconds"] < profile["step_seconds"]
    session.run("export", job_id, "--output", tmp_path / "model")
    AutoModelForCausalLM.from_pretrained(tmp_path / "model")

    session.run("pause", job_id)
    paused = session.get_report("status", job_id)
    assert (paused["state"], paused["profile"]) == ("paused", None)
    session.run("update", job_id, "--set", "name=renamed", "--strategy", "pipeline")
    assert session.get_report("status", job_id)["step"] == paused["step"]
    session.run("resume", job_id)
    session.wait_for_step(job_id, paused["step"] + 1)
    session.run("logs", job_id, "--output", tmp_path / "output")
    assert len(read_json(tmp_path / "output/plan.json")["strategy"]["stages"]) >= 3
    assert "renamed" in session.run("queue")

    session.run("delete", job_id, status=2)
    session.run("cancel", job_id)
    session.run("logs", job_id, "--follow", status=1)
    session.run("delete", job_id)
    assert job_id in get_refusal("status", job_id, environment=session.environment)


def test_nodes_profile_and_plan(session, tmp_path):
    nodes = session.get_report("nodes")
    assert [node["node"]["name"] for node in nodes] == ["node0", "node1", "node2"]
    assert session.run("nodes").count("ready") == 3
    session.run("profile", "--output", tmp_path / "cluster.toml")
    assert len({node.host for node in read_cluster(tmp_path / "cluster.toml").nodes}) == 3
    plan = ("plan", write_job_file(tmp_path), "--strategy", "data")
    session.run(*plan, "--cluster", tmp_path / "cluster.toml", "--output", tmp_path / "plan.json")
    assert read_json(tmp_path / "plan.json")["node_count"] == 3
    (tmp_path / "tokens.bin").unlink()
    session.run(*plan, status=2)
    report = session.get_report(*plan, "--without-data", "--timeline", tmp_path / "trace.json")
    assert (report["node_count"], report["predicted"]["step_seconds"] > 0) == (3, True)
    assert read_json(tmp_path / "trace.json")["traceEvents"]


def test_job_that_cannot_fit_is_refused_at_submission(session, tmp_path):
    config = {"hidden_size": 49152, "intermediate_size": 131072, "num_hidden_layers": 40}
    config["num_attention_heads"] = 384
    job_path = write_job_file(tmp_path, config=config, training={"feature_block": 512})
    assert "does not fit" in get_refusal("submit", job_path, environment=session.environment)
    arguments = ("submit", write_job_file(tmp_path), "--set", "resources.min_nodes=4")
    assert "the cluster has 3 nodes" in get_refusal(*arguments, environment=session.environment)


def test_wrong_token_is_refused(session):
    environment = session.environment | {"SOAPSTONE_TOKEN": "wrong"}
    assert "token" in get_refusal("status", environment=environment)


def check_etcd_needs_a_certificate(member, ca_file):
    """Assert that etcd refuses a client without a certificate, even on loopback."""
    (etcd,) = wait_until(psutil.Process(member["pid"]).children)
    (option,) = (argument for argument in etcd.cmdline() if "listen-client" in argument)
    with requests.Session() as session, pytest.raises(requests.ConnectionError):
        session.trust_env = False
        session.post(f"{option.partition('=')[2]}/v3/maintenance/status", verify=ca_file, json={})


def test_three_controllers_on_etcd(tmp_path):
    job_path = write_job_file(tmp_path, steps=150)
    directory = tmp_path / "cluster"
    reference = run_reference(job_path)
    output = tmp_path / "output"
    with start_local(directory, "--controllers", 3) as session:
        description = read_json(directory / "cluster.json")
        arguments = ("submit", job_path, "--wait", "--output", output)
        with BackgroundCommand(
            tmp_path / "log", *arguments, environment=session.environment
        ) as job:
            job.wait_for_step(output, 5)
            (active,) = (
                controller
                for controller in description["controllers"]
                if "is running" in (directory / f"logs/{controller['name']}.log").read_text()
            )
            kill_member(active)
            kill_member(description["etcd"][0])
            job.wait_for_exit()
        check_etcd_needs_a_certificate(description["etcd"][1], directory / "state/ca.crt")
    check_equals_reference(output, reference)
    assert "on etcd" in get_refusal("local", "--directory", directory)
    with start_local(directory, "--controllers", 3) as session:
        assert [job["step"] for job in session.get_report("status")] == [150]


def test_separately_started_members_with_tls(tmp_path):
    certificate, key = write_certificate(tmp_path)
    job_path = write_job_file(tmp_path)
    (tmp_path / "secret").write_text("s" * 32 + "\n")
    secret = ("--secret-file", tmp_path / "secret")
    environment = {"SOAPSTONE_TOKEN": "t" * 32}
    with contextlib.ExitStack() as stack:

        def start_member(name, *arguments):
            arguments = (*arguments, "--directory", tmp_path / name, *secret)
            command = BackgroundCommand(
                tmp_path / f"{name}.log", *arguments, environment=environment
            )
            return stack.enter_context(command)

        tls = ("--certificate-file", certificate, "--key-file", key)
        controller = start_member("controller", "controller", "--port", 0, *tls)
        controller.wait_until((tmp_path / "controller/address").exists)
        session = UserSession((tmp_path / "controller/address").read_text().strip(), "t" * 32)
        session.environment["SOAPSTONE_CA_FILE"] = str(certificate)
        environment = session.environment
        node = ("node", "--cores-per-node", 1, "--memory-per-node", "2GiB")
        members = [
            start_member("a", *node, "--name", "a", "--host", "h1", "--rack", "r1"),
            start_member("b", *node, "--name", "b", "--host", "h2", "--count", 2),
            controller,
        ]
        members[0].wait_until(lambda: '"a"' in session.run("nodes", "--json"))
        members[1].wait_until(lambda: len(session.get_report("nodes")) == 3)
        session.run("submit", job_path, "--wait", "--output", tmp_path / "output")
        hosts = {row["node"]["name"]: row["node"]["host"] for row in session.get_report("nodes")}
        assert hosts == {"a": "h1", "b-0": "h2", "b-1": "h2"}
        for member in members:
            os.kill(member.process.pid, signal.SIGTERM)
            member.wait_for_exit()
    check_equals_reference(tmp_path / "output", run_reference(job_path))
