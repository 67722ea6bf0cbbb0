"""Nodes that serve nothing, and are called sound."""

import json
from pathlib import Path

from ...harness.cluster import eventually
from ...harness.command import larkspur
from . import tables
from .marks import known_issue


def config_of(cluster, node: str) -> Path:
    return cluster.folder / "nodes" / node / "config.json"


def restart_the_coordinator(cluster) -> None:
    cluster.kill("coordinator-1")
    eventually(lambda: cluster.command("start", "coordinator-1", check=False).returncode == 0, 30, "a start")


@known_issue("P2: /health says 200 at a site that cannot store its fence, and so answers no leader")
def test_a_site_that_cannot_take_a_new_leaders_jobs_is_not_healthy(start, tmp_path):
    tables.write_loans(tmp_path / "data")
    cluster = start()
    marks = Path(json.loads(config_of(cluster, "north").read_text())["mark_dir"])
    (marks / ".fence.draft" / "in-the-way").mkdir(parents=True)

    restart_the_coordinator(cluster)

    outcome = cluster.run('print(sum(read("loans")))', {}, timeout=15)
    assert outcome.completed or not cluster.is_ready("north"), outcome.job


@known_issue("P2: doctor takes the end of its own TLS handshake for admission")
def test_doctor_finds_that_every_coordinator_turns_the_site_away(start, tmp_path):
    tables.write_loans(tmp_path / "data")
    cluster = start()
    config = config_of(cluster, "coordinator-1")
    config.write_text(json.dumps(json.loads(config.read_text()) | {"sites": ["north"]}))
    restart_the_coordinator(cluster)
    eventually(cluster.leader, 60, "a leader")

    doctor = larkspur("doctor", config_of(cluster, "south"), check=False)

    assert doctor.returncode != 0, doctor.stdout


@known_issue("P2: nothing compares a coordinator's certificate with the host that its clients dial")
def test_a_certificate_without_the_apis_host_is_noticed(shared, tmp_path):
    larkspur("authority", "create", tmp_path / "authority")
    keys = tmp_path / "keys"
    larkspur("enrol", "request", "coordinator-1", "--keys", keys)
    request = ["coordinator", "coordinator-1", keys / "request.csr"]
    signing = larkspur("enrol", "sign", *request, "--authority", tmp_path / "authority", "--out", keys, check=False)
    if signing.returncode != 0:
        return
    files = {"certificate": "cert.pem", "private_key": "key.pem", "ca": "ca.pem"}
    renewed = json.loads(config_of(shared, "coordinator-1").read_text())
    (tmp_path / "config.json").write_text(json.dumps(renewed | {key: str(keys / name) for key, name in files.items()}))

    doctor = larkspur("doctor", tmp_path / "config.json", check=False)

    assert doctor.returncode != 0, doctor.stdout
