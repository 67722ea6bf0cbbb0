"""One analyst takes the coordinator's memory from the others. Its heap is small, so that a few requests are enough."""

import socket
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.parse import urlsplit

from ...harness.cluster import eventually
from .. import expect
from . import tables
from .marks import known_issue


@known_issue("H17: a reply that is not read stays on the heap, and is charged to nobody")
def test_replies_that_are_never_read_do_not_fill_the_heap(start, tmp_path):
    tables.write_loans(tmp_path / "data")
    cluster = start(heap="256m")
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


@known_issue("H18: the jobs' memory is not shared out among analysts")
def test_one_analysts_long_jobs_leave_memory_for_anothers_short_one(start, tmp_path):
    tables.write_loans(tmp_path / "data")
    cluster = start(rtt_ms=300)
    holding = 'held = matrix($number, 1400, 1400); salary = read("loans")[, 1]; level = 0\n'
    lingering = "for (i in 1:(500 * (sum(salary) > 0))) level = mean(sin(salary + level))\n"
    ending = "print(sum(held) + level)"

    with cluster.analyst(1) as greedy:
        jobs = [greedy.submit(holding + lingering + ending, {"number": n}).body["id"] for n in range(1, 23)]
        # An analyst who is held to a share waits for memory too.
        eventually(lambda: any(waits_for_memory(greedy.job(job)) for job in jobs), 60, "memory to run short")
    with cluster.analyst(2) as other:
        outcome = other.run(holding + "level = sum(salary)\n" + ending, {"number": 1}, timeout=20)

    assert outcome.completed, outcome.job.get("waiting_for") or outcome.job


def waits_for_memory(job: dict) -> bool:
    return "memory" in (job.get("waiting_for") or "")
