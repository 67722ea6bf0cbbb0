"""The last test leaves the workers cut off, since it closes the tap through which they reach their gateway."""

import json
import os
import re
import signal
import subprocess
from contextlib import closing
from pathlib import Path

from ...harness.cluster import eventually
from ...harness.command import ROOT, example
from .. import expect
from ..example_answers import EXAMPLES
from .load import Load, counting_job
from .site import MASTER, PATIENCE, SITE, WORKERS, thread_names
from .tap import Tap

MODELS = ["ridge-cg-cohort", "ridge-cg-carried", "pca", "logistic-irls", "logistic-momentum", "binning"]


def test_a_worker_is_a_process_of_its_own_that_scans(spark):
    pids = [spark.pid(node) for node in (SITE, MASTER, *WORKERS)]

    assert len(set(pids)) == len(pids)
    for worker in WORKERS:
        assert "scan-0" in thread_names(spark.pid(worker))
        assert spark.copies(worker)


def test_other_users_cannot_read_a_workers_blocks_or_sparks_files(spark):
    states = [Path(spark.cluster.nodes[worker]["dir"]) for worker in WORKERS]
    scratches = [spark.cluster.folder / "nodes" / node / "scratch" for node in (SITE, MASTER, *WORKERS)]

    for folder in states + scratches:
        assert not folder.stat().st_mode & 0o077, folder


def test_the_master_and_each_worker_tell_how_they_are(spark):
    assert spark.health(MASTER) == (200, "serving")
    assert spark.metrics(MASTER) == {
        "larkspur_master_ready": 1,
        "larkspur_master_workers": len(WORKERS),
        "larkspur_master_gateways": 1,
    }
    for worker in WORKERS:
        metrics = spark.metrics(worker)
        assert spark.health(worker) == (200, "serving")
        assert metrics.pop("larkspur_worker_disk_free_bytes") > 0
        assert metrics == {
            "larkspur_worker_ready": 1,
            "larkspur_worker_registered": 1,
            "larkspur_worker_executors": 1,
            "larkspur_worker_threads": spark.config["worker_threads"],
        }


def test_the_models_match_numpy_and_the_workers_make_the_passes(spark, book):
    outcomes = spark.cluster.run_all([(example(name), EXAMPLES[name][0]) for name in MODELS])

    for name, outcome in zip(MODELS, outcomes):
        expect.matches(outcome, **EXAMPLES[name][1](book))
    assert spark.count("passes") > 20 * spark.count("passes_missed")


def test_the_gate_refuses_a_few_rows_that_lie_on_several_workers(spark, book):
    cut = sorted(book["loans"][:9600, 0])[-30]
    outcome = spark.cluster.run('X = read($X)\nwrite(sum(X[, 2] * (X[, 1] >= $cut)), "s")', {"X": "loans", "cut": cut})

    expect.fails(outcome, "TOO_FEW_ROWS")


def test_a_paused_worker_and_a_killed_one_cost_time_only(spark, book):
    with Load(spark.cluster, book, first_number=0) as load:
        eventually(lambda: spark.cluster.metric(SITE, "larkspur_site_intermediates"), PATIENCE, "a kept vector")
        paused = spark.pid(WORKERS[0])
        os.kill(paused, signal.SIGSTOP)
        try:
            load.goes_on()
            passes = spark.count("passes")
            load.goes_on()
            assert spark.count("passes") > passes
        finally:
            os.kill(paused, signal.SIGCONT)
        spark.await_ready()

        killed = spark.pid(WORKERS[1])
        os.kill(killed, signal.SIGKILL)
        spark.empty_disk(WORKERS[1])
        load.goes_on()

    spark.cluster.command("start", WORKERS[1])
    eventually(lambda: spark.pid(WORKERS[1]) != killed and spark.copies(WORKERS[1]), PATIENCE, "the worker's return")
    spark.await_ready()
    assert "scan-0" in thread_names(spark.pid(WORKERS[1]))


def test_only_the_secret_lets_a_machine_join(spark, tmp_path):
    (tmp_path / "guess").write_text("not the secret of this site")
    masters_log = Path(spark.cluster.description["masters"][MASTER]["output"])
    answered = re.compile("Failed to connect|Successfully registered")

    def joins(host: str, secret: str) -> bool:
        stranger = {"name": "stranger", "host": host, "state_dir": str(tmp_path / "state")}
        config, said = tmp_path / "workers.json", tmp_path / f"{host}.log"
        own = {"secret": secret, "workers": [stranger], "scratch_dir": str(tmp_path)}
        shared = {name: value for name, value in spark.config.items() if name != "http_host"}  # It may be left out.
        config.write_text(json.dumps(shared | own))
        command = [ROOT / "bin" / "larkspur", "spark", "worker", config, "stranger"]
        with open(said, "w") as output, subprocess.Popen(command, stdout=output, stderr=output) as process:
            try:
                eventually(lambda: answered.search(said.read_text()), PATIENCE, "the master's answer")
            finally:
                process.kill()
        return f"Registering worker {host}" in masters_log.read_text()

    assert not joins("127.0.2.8", str(tmp_path / "guess"))
    assert joins("127.0.2.9", spark.config["secret"])


def test_a_restarted_master_and_gateway_say_nothing_readable(spark, book, monkeypatch):
    """The new gateway tells the workers to reach it through a tap. One of them has all its blocks to fetch again."""
    config = spark.config
    spark.config_file.write_text(json.dumps(config | {"gateway_host": "127.0.2.1"}))
    monkeypatch.setenv("LARKSPUR_SITE_JAVA_OPTIONS", "-Dspark.driver.bindAddress=127.0.0.1")
    with closing(Tap("127.0.2.1", "127.0.0.1", [config["first_port"] + 1, config["first_port"] + 2])) as tap:
        for node in (MASTER, SITE):
            spark.signal(node, signal.SIGKILL)
        spark.empty_disk(WORKERS[0])
        eventually(lambda: spark.health(WORKERS[0]) == (503, "no master"), PATIENCE, "the master to be missed")
        assert spark.metrics(WORKERS[0])["larkspur_worker_registered"] == 0
        for node in (MASTER, SITE):
            spark.cluster.command("start", node)
        spark.await_ready()
        assert {spark.health(node) for node in (MASTER, *WORKERS)} == {(200, "serving")}
        script, args, answers = counting_job(book, 5000)
        expect.matches(spark.cluster.run(script, args), **answers)
        overheard = b"".join(map(bytes, tap.streams))

    cells = book["loans"][0, :4].tobytes()
    assert any(cells in copy.read_bytes() for copy in spark.copies(WORKERS[0]))
    assert spark.count("passes") > 0 and len(overheard) > spark.count("fetched_bytes") > 10e6
    for telltale in (cells, bytes(64), b"larkspur", b"org.apache.spark", b"analyst"):
        assert telltale not in overheard
