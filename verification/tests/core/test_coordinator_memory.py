"""One analyst cannot take the coordinator's memory from the others. Its heap is small, so that a few requests are enough."""

import socket
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pytest

from ...harness.cluster import running_cluster
from ...harness.data import write_split
from .. import expect


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("memory")
    write_split(folder / "data", "loans", np.random.default_rng(7).uniform(1, 2, (600, 2)), {"north": 600})
    with ExitStack() as stack:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("LARKSPUR_COORDINATOR_JAVA_OPTIONS", "-Xms128m -Xmx256m")
            running = stack.enter_context(running_cluster(folder / "run", folder / "data", rtt_ms=1))
        yield running


def test_planning_does_not_keep_the_factor_of_every_iteration(cluster):
    # The factors would take 320 MB together.
    script = """
        X = cbind(read("loans"), read("loans") ^ 2); X = cbind(X, X); X = cbind(X, X)
        W = matrix(0.1, 16, 10000)
        for (i in 1:250) W = W - t(X) %*% tanh(X %*% W)
        print(sum(W))
    """
    with cluster.analyst() as api:
        reply = api.request("POST", "/v1/explain", {"script": script, "args": {}})

    assert reply.status == 200, reply.body


def test_replies_that_are_never_read_do_not_fill_the_heap(cluster):
    # A control character takes six bytes in JSON, so the job's report has more than a megabyte.
    printing = "text = $seed; for (i in 1:15) text = text + text; for (i in 1:6) print(text)"
    job = expect.completes(cluster.run(printing, {"seed": "\x02"}, timeout=60)).job["id"]
    api = urlsplit(cluster.description["api"][0])
    token = cluster.description["tokens"]["analyst-001"]
    request = f"GET /v1/jobs/{job} HTTP/1.1\r\nHost: {api.netloc}\r\nAuthorization: Bearer {token}\r\n\r\n"
    log = Path(cluster.nodes["coordinator-1"]["output"])

    with ExitStack() as connections:
        with suppress(OSError):
            for _ in range(400):
                if "OutOfMemoryError" in log.read_text():
                    break
                connection = connections.enter_context(socket.socket())
                # The kernel would otherwise take the whole reply into its own buffers.
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1200)
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
                connection.settimeout(5)
                connection.connect((api.hostname, api.port))
                secured = connections.enter_context(cluster.trust.wrap_socket(connection, server_hostname=api.hostname))
                secured.sendall(request.encode())
                secured.recv(1)

        assert log.read_text().count("OutOfMemoryError") == 0
        with cluster.analyst(2) as other:
            expect.completes(other.run('print(sum(read("loans")))', {}, timeout=30))


def test_jobs_that_outgrow_the_heap_together_are_replayed_and_ask_nothing_twice(cluster):
    script = """
        X = read("loans"); v = X[, 1]; B = matrix(0, 2, 1); M = matrix(1, 1, 1)
        for (i in 1:40) {
          v = tanh(v - X %*% B / 100); B = B + t(X) %*% v / nrow(X) / 10
          if (i == 20 & sum(B) > 0) M = matrix(sum(B), 1000, 1000)
        }
        write(B * mean(M), "B")
    """
    log = Path(cluster.nodes["coordinator-1"]["output"])
    alone = expect.completes(cluster.run(script, {}))

    together = [expect.completes(outcome) for outcome in cluster.run_all([(script, {})] * 12)]

    assert any(outcome.job["id"] in line for outcome in together for line in suspensions(log))
    for outcome in together:
        np.testing.assert_allclose(outcome.outputs["B"], alone.outputs["B"], rtol=1e-13)
        assert (outcome.job["attempt"], outcome.stats["round_trips"]) == (1, alone.stats["round_trips"])


def suspensions(log):
    return [line for line in log.read_text().splitlines() if "suspended after" in line]
