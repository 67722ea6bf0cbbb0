"""The checker's lesser claims have no patch that breaks the engine, so each is shown a made-up record that breaks it."""

import gzip
import math
import os
import socket
import sqlite3
import subprocess
from collections import defaultdict
from types import SimpleNamespace

import pytest

from ...faults.checks import boundary, explanations, ledger, loops, memory, outages, perimeter, removals, results
from ...faults.checks.findings import Findings
from ...faults.modellers import Poisson
from ...faults.record import ANOTHER_SCRIPT, Exchange, Fault, Order, Publication, Record, Skew
from ...faults.sizes import SIZES
from ...faults.watch import INTERMEDIATES, SPILLED, VERSIONS, listening_ports, memory_cap, recovery_pieces
from ...faults.work import Joined, Products
from ...harness.command import ROOT

AWAY = {"code": "SITE_UNREACHABLE", "message": "lender-05 has been silent", "hint": "Submit it again."}
RUNNING = {"state": "RUNNING", "attempt": 1, "outputs": []}


def record_of(*views: tuple[float, dict], **more) -> Record:
    """One job, which the coordinator at host:1 accepted at second 10."""
    exchanges = [Exchange("host:1", "POST", "/v1/jobs", {}, 10, 10, 202, {"id": "j"})]
    exchanges += [Exchange("host:1", "GET", "/v1/jobs/j", None, at, at, 200, RUNNING | view) for at, view in views]
    order = Order(Products(("loans",), 1), 1, "request", exchanges)
    return Record(SimpleNamespace(size=SIZES["small"]), 0, orders=[order], **more)


def violated(promise, record: Record) -> set[str]:
    promise.check(record, findings := Findings())
    return set(findings.violations)


@pytest.mark.parametrize(
    "reason, error, claims",
    [
        ("lender-05", AWAY, set()),
        (None, AWAY, {"says-why"}),
        ("lender-05", AWAY | {"hint": None}, {"named-error"}),
        ("lender-05", AWAY | {"message": "a site has been silent"}, {"named-error"}),
        ("lender-05", AWAY | {"message": "lender-05: java.io.IOException"}, {"named-error"}),
    ],
)
def test_a_job_must_say_why_it_waits_and_why_it_fails(reason, error, claims):
    views = (60, {"waiting_for": reason}), (130, {"state": "FAILED", "error": error})
    assert violated(explanations, record_of(*views, faults=[Fault("cut", "lender-05", 5, 5, 0)])) == claims


@pytest.mark.parametrize("node, struck, wrong", [("one", 5, True), ("two", 5, False), ("one", 11, False)])
def test_a_coordinator_that_is_cut_off_may_accept_no_new_job(node, struck, wrong):
    cut = Fault("cut", node, struck, struck, 0, lifted=40)
    record = record_of((50, {"state": "COMPLETED"}), faults=[cut], apis={"one": "host:1", "two": "host:2"})
    assert violated(ledger, record) == ({"deposed"} if wrong else set())


@pytest.mark.parametrize("node, struck, wrong", [("two", 5, True), ("two", 11, False), ("lender-05", 5, False)])
def test_no_job_may_be_accepted_while_two_of_three_disks_are_stalled(node, struck, wrong):
    stalls = [Fault("stall", "one", 5, 5, 0, lifted=40), Fault("stall", node, struck, struck, 0, lifted=40)]
    record = record_of((50, {"state": "COMPLETED"}), faults=stalls, apis=dict.fromkeys(["one", "two", "three"]))
    assert violated(ledger, record) == ({"durable"} if wrong else set())


@pytest.mark.parametrize(
    "backup_began, job, attempt, claims",
    [
        (5, "another", 1, set()),
        (20, "another", 1, {"one-job-a-request"}),
        (20, "j", 2, set()),
        (40, "j", 2, {"durable"}),
        (40, "j", 1, set()),
    ],
)
def test_a_restore_may_change_only_what_was_said_after_the_backup_began(backup_began, job, attempt, claims):
    record = record_of((30, {"state": "COMPLETED"}), faults=[Fault("kill", "coordinator-1", 50, 50, 0)])
    record.give_up_all_since(backup_began)
    (order,) = record.orders
    end = RUNNING | {"state": "COMPLETED", "attempt": attempt}
    order.exchanges.append(Exchange("host:1", "POST", "/v1/jobs", {}, 60, 60, 202, {"id": job}))
    order.exchanges.append(Exchange("host:1", "GET", f"/v1/jobs/{job}", None, 70, 70, 200, end))
    assert violated(ledger, record) == claims


@pytest.mark.parametrize(
    "end, second_job, promise, claims",
    [
        ({"state": "COMPLETED"}, "j", ledger, set()),
        ({"state": "COMPLETED"}, "another", ledger, {"one-job-a-request"}),
        ({"state": "FAILED", "error": {"code": "INTERNAL"}}, "j", ledger, {"explained-failure"}),
        ({"state": "FAILED", "error": {"code": "INTERNAL"}}, "j", explanations, {"named-error"}),
        ({"state": "FAILED", "error": AWAY, "ended_at": "1970-01-01T00:00:30Z"}, "j", outages, {"not-before-120-s"}),
    ],
)
def test_a_restore_excuses_nothing_that_went_wrong_before_it(end, second_job, promise, claims):
    record = record_of((30, end))
    record.orders[0].exchanges.append(Exchange("host:1", "POST", "/v1/jobs", {}, 40, 40, 202, {"id": second_job}))
    record.give_up_all_since(5)
    record.orders.clear()
    assert violated(promise, record) == claims


@pytest.mark.parametrize("job, version, wrong", [("j", "old", False), ("new", "new", False), ("new", "old", True)])
def test_a_job_that_is_submitted_again_reads_no_version_from_before_the_restore(job, version, wrong):
    publications = [Publication("a", 0, "old", 0, 0), Publication("a", 1, "new", 20, 21)]
    record = record_of(faults=[Fault("kill", "coordinator-1", 50, 50, 0, "backed-up")], publications=publications)
    record.book.holders = lambda _: ["a"]
    (order,) = record.give_up_all_since(5)
    end = RUNNING | {"state": "COMPLETED", "versions": {"a": version}}
    order.exchanges.append(Exchange("host:1", "POST", "/v1/jobs", {}, 60, 60, 202, {"id": job}))
    order.exchanges.append(Exchange("host:1", "GET", f"/v1/jobs/{job}", None, 70, 70, 200, end))
    results._pinned_well(record, order, findings := Findings())
    assert set(findings.violations) == ({"pinned-version"} if wrong else set())


@pytest.mark.parametrize("site, removed, wrong", [("b", 20, False), ("b", 5, True), ("c", 20, True)])
def test_a_removal_excuses_a_new_attempt_only_of_a_job_that_was_reading_the_site(site, removed, wrong):
    record = record_of((30, {"state": "COMPLETED", "attempt": 2}), faults=[Fault("removal", site, removed, removed, 0)])
    record.book.holders = lambda _: ["a", "b"]
    boundary._check_that_it_was_resumed(record, record.orders[0], {0: {0: 10, 1: 19}}, findings := Findings())
    assert set(findings.violations) == ({"resumes"} if wrong else set())


def record_on(sites: str, fault: Fault) -> Record:
    """The sites a and b hold the job's dataset. It ends at second 30."""
    record = record_of((30, {"state": "COMPLETED", "versions": dict.fromkeys(sites, "v")}), faults=[fault])
    record.book.holders = lambda _: ["a", "b"]
    return record


@pytest.mark.parametrize(
    "kind, since, until, needed",
    [("removal", 20, 40, "a"), ("removal", 35, 40, "ab"), ("removal", 1, 5, "ab"), ("cut", 20, 40, "ab")],
)
def test_a_job_may_do_without_a_lender_only_while_it_is_removed(kind, since, until, needed):
    record = record_on("a", Fault(kind, "b", since, since, 0, lifted=until, recovered=until))
    assert [site for site, _ in record.editions(record.orders[0])] == list(needed)


@pytest.mark.parametrize("sites, until, claims", [("a", 40, set()), ("ab", 40, {"removed"}), ("ab", 20, {"inconclusive"})])
def test_a_new_job_does_not_read_a_removed_site(sites, until, claims):
    assert violated(removals, record_on(sites, Fault("removal", "b", 5, 5, 0, lifted=until))) == claims


@pytest.mark.parametrize("kind, wrong", [("kill", False), ("clock", True)])
def test_a_clock_that_jumps_excuses_no_new_attempt(kind, wrong):
    record = record_of((50, {"state": "COMPLETED", "attempt": 2}), faults=[Fault(kind, "coordinator-1", 20, 20, 1)])
    assert violated(ledger, record) == ({"first-attempt"} if wrong else set())


@pytest.mark.parametrize(
    "kind, peer, work, wrong",
    [
        ("stall", None, Products(("loans",), 1), False),
        ("clock", None, Products(("loans",), 1), True),
        ("link", "partner-1", Joined("bureau", 1), False),
        ("link", "partner-2", Joined("bureau", 1), True),
        ("link", "partner-1", Products(("loans", "bureau"), 1), True),
    ],
)
def test_a_job_may_fail_only_for_what_it_needs_whatever_the_leaders_clock_says(monkeypatch, kind, peer, work, wrong):
    monkeypatch.setattr(outages, "sites_of", lambda *_: {"lender-05", "partner-1"})
    end = 135, {"state": "FAILED", "error": AWAY, "ended_at": "1970-01-01T00:00:30Z"}
    faults, skews = [Fault(kind, "lender-05", 5, 5, 0, peer=peer)], (Skew("one", -100, 0, 200),)
    record = record_of(end, faults=faults, apis={"one": "host:1"}, skews=skews)
    record.orders[0].work = work
    assert violated(outages, record) == ({"not-before-120-s"} if wrong else set())


@pytest.mark.parametrize("status, wrong", [(409, False), (503, False), (202, True)])
def test_another_script_may_not_have_a_request_id_that_is_taken(status, wrong):
    record = record_of((50, {"state": "COMPLETED"}))
    reuse = Exchange("host:1", "POST", "/v1/jobs", {"script": ANOTHER_SCRIPT}, 60, 60, status, {"id": "j"})
    record.orders[0].exchanges.append(reuse)
    assert violated(ledger, record) == ({"one-job-a-request"} if wrong else set())


@pytest.mark.parametrize(
    "before, after, end, struck",
    [(2, 3, "COMPLETED", True), (1, 3, "COMPLETED", False), (2, 9, "COMPLETED", False), (2, 3, "FAILED", False)],
)
def test_a_fault_strikes_a_loop_only_between_its_steps(before, after, end, struck):
    def stats(trips):
        return {"stats": {"round_trips": trips, "predicted_iterations": 0}}

    views = (19, stats(before)), (21, stats(after)), (30, stats(9) | {"state": end})
    record = record_of(*views, faults=[Fault("kill", "lender-05", 20, 20, 1, aimed_at_loop=True)])
    record.orders[0].work = Poisson()
    assert violated(loops, record) == (set() if struck else {"inconclusive"})


@pytest.mark.parametrize("copy, wrong", [("a\nb\nc\n", False), ("a\nb\nc", False), ("a\n", True), ("a\nB\nc\n", True)])
def test_the_second_copy_must_hold_every_line_that_was_seen(tmp_path, copy, wrong):
    for name, text in (("log", "a\nb\nc\n"), ("copy", copy)):
        (tmp_path / name).mkdir()
        (tmp_path / name / "1.jsonl").write_text(text)
    record = record_of(logs={"s": tmp_path / "log"}, log_copies={"s": tmp_path / "copy"}, witnessed={"s": {(2, "")}})
    assert violated(perimeter, record) == ({"two-copies"} if wrong else set())


@pytest.mark.parametrize("archived, wrong", [(b"a\nb\n", False), (b"a\n", True)])
def test_lines_that_have_left_both_copies_must_be_in_the_archive(tmp_path, archived, wrong):
    (tmp_path / "3.jsonl").write_text("c\n")
    (tmp_path / "1.jsonl.gz").write_bytes(gzip.compress(archived))
    folders = {"s": tmp_path}
    record = record_of(logs=folders, log_copies=folders, archives=folders, witnessed={"s": {(3, "")}})
    assert violated(perimeter, record) == ({"two-copies"} if wrong else set())


@pytest.mark.parametrize(
    "next_step, trips, claims", [(3, 3, set()), (3, 2, {"stats"}), (2, 3, {"one-attempt"})]
)
def test_a_new_leader_counts_on_from_the_last_step_that_a_site_saw(monkeypatch, next_step, trips, claims):
    monkeypatch.setattr(boundary, "sites_of", lambda *_: {"lender-05"})
    record = record_of((30, {"state": "COMPLETED", "stats": {"round_trips": trips}}))
    steps = {0: {0: 10, 1: 11, 2: 12}, 1: {0: 20, next_step: 21}}
    boundary._check_that_it_carried_on(record, record.orders[0], steps, findings := Findings())
    assert set(findings.violations) == claims


@pytest.mark.parametrize(
    "site, masked_joins, wrong", [("partner-1", True, False), ("partner-1", False, True), ("lender-05", True, True)]
)
def test_only_a_partner_that_opts_in_may_listen(site, masked_joins, wrong):
    record = record_of(masked_joins=masked_joins, open_ports={site: {8446}})
    assert violated(perimeter, record) == ({"dials-out"} if wrong else set())


@pytest.mark.parametrize("document, stray", [("OUTPUTS", 0), ("RECOVERY", 1)])
def test_stored_replies_are_seen_in_a_ledger(tmp_path, document, stray):
    (folder := tmp_path / "ledger" / "group" / "sm").mkdir(parents=True)
    database = sqlite3.connect(folder / "ledger.db")
    database.executescript(f"CREATE TABLE pieces AS SELECT '{document}' AS document")
    database.close()
    assert recovery_pieces(tmp_path) == stray


@pytest.mark.skipif(not os.path.exists("/proc/self/net/tcp"), reason="the checker needs Linux")
@pytest.mark.parametrize("gauge, claims", [(INTERMEDIATES, {"freed"}), (SPILLED, {"freed"}), (VERSIONS, set())])
def test_a_site_may_keep_only_versions_until_a_failed_job_is_cancelled(gauge, claims):
    sites = SIZES["small"].sites
    idle = {(site, name): value for site in sites for name, value in memory.IDLE.items()}
    record = record_of(highest=defaultdict(float), last=idle, left_unasked=idle | {(sites[0], gauge): 2})
    assert violated(memory, record) == claims


def test_a_port_is_seen_for_as_long_as_it_is_open():
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        assert port in listening_ports(os.getpid())
    assert port not in listening_ports(os.getpid())


@pytest.mark.parametrize("patch", sorted(ROOT.glob("verification/**/*.patch")), ids=lambda patch: patch.stem)
def test_every_deliberate_break_and_benchmark_patch_still_applies(patch):
    check = subprocess.run(["git", "apply", "--check", patch], cwd=ROOT, capture_output=True, text=True)
    assert check.returncode == 0, f"the code that {patch.name} changes has moved on, so make it anew: {check.stderr}"


def test_a_jvm_is_capped_only_by_both_flags():
    assert memory_cap(["java", "-Xmx1g", "-Xmx3m", "-XX:MaxDirectMemorySize=5"]) == 3 * 2**20 + 5
    assert memory_cap(["java", "-Xmx3m"]) == math.inf
