"""Masked products while nodes fail. The links are slow, so that a build is under way for some seconds."""

import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from ...harness.cluster import eventually
from ..privacy.tap import node_folder
from .. import expect
from .consortium import DENSE, READ, U, Z, joined_cluster, masked_lines


@pytest.fixture(scope="module")
def joined(tmp_path_factory):
    with joined_cluster(tmp_path_factory.mktemp("joined"), mbit=5) as cluster:
        yield cluster


def restart(cluster, node):
    cluster.kill(node)
    eventually(lambda: cluster.command("start", node, check=False).returncode == 0, 60, f"{node} to start")


def cut_off(cluster, node):
    cluster.command("cut", node)
    time.sleep(12)
    cluster.command("heal", node)


def wide_product(number: int):
    """A product that no other test has built."""
    columns = ", ".join(f"sin({number + k / 16} * X[, 1:6])" for k in range(10))
    wide = np.hstack([np.sin((number + k / 16) * DENSE) for k in range(10)])
    return READ + f'write(t(cos(cbind({columns}))) %*% U, "s")', np.cos(wide).T @ U


@pytest.mark.parametrize(
    "number, fault, node",
    [(1, restart, "north"), (2, restart, "phones"), (3, restart, "coordinator-1"), (4, cut_off, "phones")],
)
def test_a_build_survives_the_loss_of_any_party(joined, number, fault, node):
    script, answer = wide_product(number)
    sent = len(masked_lines(joined))
    with ThreadPoolExecutor(1) as analyst:
        running = analyst.submit(joined.run, script, {})
        eventually(lambda: len(masked_lines(joined)) > sent, 60, "masked rows")
        assert not running.done()
        fault(joined, node)
        expect.matches(running.result(), s=answer)

    blocks = [line["sha256"] for line in masked_lines(joined)]
    assert len(set(blocks)) == len(blocks), "a retry sent the same rows under the same masks"


@pytest.mark.parametrize("number, node", [(7, "north"), (8, "phones"), (9, "coordinator-1")])
def test_a_secret_count_survives_the_loss_of_any_party(joined, number, node):
    columns = ", ".join(f"sin({number + k / 16} * X[, 1:6]) > 0" for k in range(4))
    script = READ + f'write(t(cbind({columns})) %*% (U > 0), "s")'
    answer = np.hstack([np.sin((number + k / 16) * DENSE) > 0 for k in range(4)]).T.astype(float) @ (U > 0)

    def counted():
        return [line["sha256"] for line in masked_lines(joined) if line["what"] == "indicators"]

    sent = len(counted())
    with ThreadPoolExecutor(1) as analyst:
        running = analyst.submit(joined.run, script, {})
        eventually(lambda: len(counted()) > sent, 60, "masked indicators")
        assert not running.done()
        restart(joined, node)
        expect.matches(running.result(), s=answer)

    assert len(set(counted())) == len(counted()), "a retry sent the same rows under the same masks"


def test_a_build_outlives_the_job_that_began_it(joined):
    script, answer = wide_product(5)
    with joined.analyst(1) as one, joined.analyst(2) as other:
        first = one.submit(script, {}).body["id"]
        eventually(lambda: "masked" in (one.job(first).get("waiting_for") or ""), 60, "the build")
        second = other.submit(script, {}).body["id"]
        eventually(lambda: "masked" in (other.job(second).get("waiting_for") or ""), 60, "the second job to wait")
        one.request("DELETE", f"/v1/jobs/{first}")

        assert np.allclose(other.outputs(other.wait(second))["s"], answer, rtol=1e-9)
    assert masked_lines(joined, second) == []


def test_products_outlive_the_coordinator(joined):
    script = READ + 'write(t(X[, 1:6]) %*% Z, "s")'
    expect.completes(joined.run(script, {}))
    sent = len(masked_lines(joined))
    restart(joined, "coordinator-1")

    expect.matches(joined.run(script, {}), s=DENSE.T @ Z)
    assert len(masked_lines(joined)) == sent


def test_a_partner_that_has_lost_its_disk_still_knows_the_ranges_that_it_served(joined):
    """The second product would give away the partner's sums over the ten rows between two ends."""
    expect.completes(joined.run(READ + 'write(t(X[, 1:6]) %*% Z, "s")', {}))
    joined.kill("credit")
    shutil.rmtree(joined.nodes["credit"]["dir"])
    eventually(lambda: joined.command("start", "credit", check=False).returncode == 0, 60, "credit to start")

    outcome = joined.run(READ + 'write(t(read("resplit")) %*% Z, "s")', {})
    expect.fails(outcome, "TOO_FEW_ROWS")
    assert outcome.error["message"].startswith("credit refused")


def test_a_build_goes_on_when_the_analyst_who_began_it_is_shut_out(joined):
    script, answer = wide_product(6)
    policy = node_folder(joined, "north") / "policy.json"
    terms = policy.read_text()
    with joined.analyst(1) as one, joined.analyst(2) as other:
        first = one.submit(script, {}).body["id"]
        eventually(lambda: "masked" in (one.job(first).get("waiting_for") or ""), 60, "the build")
        second = other.submit(script, {}).body["id"]
        eventually(lambda: "masked" in (other.job(second).get("waiting_for") or ""), 60, "the second job to wait")
        try:
            policy.write_text(json.dumps(json.loads(terms) | {"analysts": ["analyst-002"]}))
            assert one.wait(first)["error"]["code"] == "POLICY_DENIED"
            assert np.allclose(other.outputs(other.wait(second))["s"], answer, rtol=1e-9)
        finally:
            policy.write_text(terms)
