"""Promises 2 and 3, in the boundary logs: whole logs, enough rows behind each release, and stamps that agree."""

import hashlib
import json
from collections import Counter, defaultdict
from itertools import pairwise
from typing import Iterator

from ..record import Fault, Order, Record
from ..work import Carrier, Chain, Joined, JoinedFit, Model, sites_of
from .findings import Findings

THRESHOLD = 50
STEPS_BESIDE_THE_LOOP = 2
ITERATIONS_A_CHECKPOINT = 90  # of a Chain, whose 8 columns grow its recipe as much as 600 do that of a vector
FIRST_STEP_OF_A_BUILD = 1_000_000
TRIES_PER_LEADER = 100_000  # each leader of an attempt numbers its tries in a range of its own
SECONDS_TO_STORE_A_REPLY = 5
LEASE_SECONDS = 30
SECONDS_BETWEEN_RENEWALS = 2
BYTES_A_CELL_AT_MOST = 32
BYTES_OF_ENVELOPE = 4096

Steps = dict[int, dict[int, float]]  # when each step was first answered, by the attempt's leader and the step


def check(record: Record, findings: Findings) -> None:
    orders = {order.job_id: order for order in record.all_orders}
    stamps, counts, masked, refused = _Stamps(findings), Counter(), set(), set()
    for site in record.logs:
        for line in _whole_log(record, site, findings):
            counts[line["kind"]] += 1
            _check_release(record, site, line, orders.get(line["job"]), findings)
            if line["kind"] == "control" and line["what"].isupper():
                refused.add(line["job"])
            if line["kind"] == "masked":
                if line["sha256"] in masked:
                    findings.violate("masked", f"line {line['seq']} of {site} sent the same masked bytes again")
                masked.add(line["sha256"])
            # A masked product belongs to all the jobs that wait for it, and may outlive the one in its lines.
            if line["job"] is not None and line["step"] is not None and line["step"] < FIRST_STEP_OF_A_BUILD:
                stamps.add(site, line, record.true_time(site, line["time"]))
    for order in record.all_orders:
        if order.completed:
            stamps.check_result(order, record.sites_behind(order), _stages_by_site(record, order))
            _check_rows_behind_result(record, order, findings)
            _check_that_it_carried_on(record, order, stamps.steps(order.job_id, order.result["attempt"]), findings)
            _check_that_it_was_resumed(record, order, stamps.steps(order.job_id, 1), findings)
        elif order.code == "TOO_FEW_ROWS" and order.job_id not in refused:
            findings.violate("whole-log", f"no site has logged its refusal of {order}")
    for site, complaint in record.failed_audits.items():
        findings.violate("whole-log", f"the audit of {site} says: {complaint}")
    findings.figures.append(
        f"{counts.total()} lines in {len(record.logs)} logs, with {sum(map(len, record.witnessed.values()))} anchors; "
        f"the rows behind {counts['aggregate']} aggregates were recounted"
    )
    if record.masked_joins:
        findings.figures.append(f"{len(masked)} lines were masked")


def _whole_log(record: Record, site: str, findings: Findings) -> Iterator[dict]:
    """Follows the chain without the engine's help, and looks for every line that was seen or anchored earlier."""
    previous, count, missing = "0" * 64, 0, set(record.witnessed[site])
    for text in record.log_lines(site, record.logs[site]):
        try:
            line = json.loads(text)
        except ValueError:
            findings.violate("whole-log", f"{site} has no JSON after line {count}")
            return
        count += 1
        if (line["seq"], line["prev"]) != (count, previous):
            findings.violate("whole-log", f"the chain of {site} breaks at line {count}")
            return
        previous = hashlib.sha256(text.rstrip(b"\n")).hexdigest()
        missing.discard((count, previous))
        yield line
    if lost := sorted(seq for seq, _ in missing if seq):
        findings.violate("whole-log", f"{site} has lost or changed the lines {lost}")


def _check_release(record: Record, site: str, line: dict, order: Order | None, findings: Findings) -> None:
    where = f"line {line['seq']} of {site}"
    if line["kind"] == "control":
        if line["cells"]:
            findings.violate("fifty-rows", f"{where} is a control message with cells")
    elif line["kind"] == "masked" and record.masked_joins:
        if not (order and isinstance(order.work, Joined) and {site, line["to"]} <= _parties(record, order)):
            findings.violate("masked", f"{where} sent masked rows to {line['to']} for {order}")
    elif line["kind"] != "aggregate":
        findings.violate("fifty-rows", f"{where} is of the kind {line['kind']}, which no site has allowed")
    elif line["to"] in record.logs and not _is_outline(record, line, order):
        findings.violate("masked", f"{where} sent an aggregate to another site, {line['to']}")
    elif (
        order is None
        or line["analyst"] != f"analyst-{order.analyst:03d}"
        or site not in sites_of(order.work, record.book)
    ):
        findings.violate("fifty-rows", f"{where} answers nothing that {line['analyst']} was told had been accepted")
    elif (edition := record.edition(site, line["version"])) is None:
        findings.violate("pinned-version", f"{where} rests on a version that was never published")
    else:
        rows, claimed = order.work.rows(record.book, site, edition), line["min_rows"]
        if 0 < rows < THRESHOLD and line["cells"]:
            findings.violate("fifty-rows", f"{where} released {line['cells']} cells for {order}, on {rows} rows")
        elif not _counts_every_row(record, site, edition, line, order) and not (
            THRESHOLD <= claimed <= rows if claimed is not None else rows == 0 or not line["cells"]
        ):
            findings.violate("fifty-rows", f"{where} claims {claimed} rows for {order}, and the files have {rows}")
        if line["bytes"] > BYTES_OF_ENVELOPE + BYTES_A_CELL_AT_MOST * line["cells"]:
            findings.violate("fifty-rows", f"{where} has {line['bytes']} bytes for {line['cells']} cells")


def _parties(record: Record, order: Order) -> set[str]:
    return sites_of(order.work, record.book) | (record.dealers if isinstance(order.work, JoinedFit) else set())


def _is_outline(record: Record, line: dict, order: Order | None) -> bool:
    """The aggregates that a site may show another, if both have opted in and a joined job needs them."""
    joined = record.masked_joins and order is not None and isinstance(order.work, Joined)
    shown = ("outline", "cover", "centre", "floor") if joined and isinstance(order.work, JoinedFit) else ("outline",)
    return joined and line["what"] in shown and line["to"] in sites_of(order.work, record.book)


def _counts_every_row(record: Record, site: str, edition: int, line: dict, order: Order) -> bool:
    """A model that masks its rows also asks, in one cell, how many of all the site's rows are finite."""
    return (
        isinstance(order.work, Model)
        and order.work.job.design.selection != "removeEmpty"
        and line["cells"] == 1
        and line["min_rows"] == len(record.book.part("loans", site, edition)) >= THRESHOLD
    )


def _check_rows_behind_result(record: Record, order: Order, findings: Findings) -> None:
    for site, edition in record.editions(order):
        if edition is not None and 0 < (rows := order.work.rows(record.book, site, edition)) < THRESHOLD:
            findings.violate("fifty-rows", f"{order} completed, though it rests on {rows} rows of {site}")


def _check_that_it_carried_on(record: Record, order: Order, steps: Steps, findings: Findings) -> None:
    """A site that has lost a vector may cost one step, in which it is told the recipe. Starting over costs many.

    A new leader costs as much, and the steps whose replies the last one had no time to store.
    """
    made = sum(step > 0 for times in steps.values() for step in times)
    unstored = sum(_unstored(record, steps[leader]) for leader in sorted(steps)[:-1])
    forgotten = unstored if _met_a_sites_death(record, order) else 0
    if order.result["stats"]["round_trips"] < made - forgotten:
        findings.violate("stats", f"{order} reports {order.result['stats']}, and its sites logged {made} steps")
    for earlier, later in pairwise(sorted(set(times) - {0}) for _, times in sorted(steps.items()) if any(times)):
        if later[0] <= earlier[-1] and not forgotten:
            findings.violate("one-attempt", f"a new leader of {order} went back from step {earlier[-1]} to {later[0]}")
    if isinstance(order.work, Carrier | Chain):
        rebuilds = _losses(record, order).total() + _stages_by_site(record, order).total()
        rebuilds += max(steps, default=0) * (1 + _checkpoints(order))
        if made > order.work.iterations + STEPS_BESIDE_THE_LOOP + rebuilds + unstored:
            findings.violate("carries-on", f"{order} took {made} steps for {order.work.iterations} iterations")


def _met_a_sites_death(record: Record, order: Order) -> bool:
    """Only the sites know of the steps that a lost leader had not stored, and only in their memory."""
    sites = sites_of(order.work, record.book)
    return any(fault.kind in ("kill", "rot") and fault.node in sites and order.met(fault) for fault in record.faults)


def _unstored(record: Record, times: dict[int, float]) -> int:
    """A leader may go on with its sites after a fault has left it without a majority."""
    end = max(times.values())
    harms = [fault.ordered for fault in record.faults if fault.may_cost_a_leader and end <= fault.recovered]
    return sum(time > min([end, *harms]) - SECONDS_TO_STORE_A_REPLY for time in times.values())


def _check_that_it_was_resumed(record: Record, order: Order, first_attempt: Steps, findings: Findings) -> None:
    """An attempt that has had the time to store its pins outlives its leader, unless a site has lost something, or one of its own was removed."""
    if order.result["attempt"] == 1 or 0 not in first_attempt or _unstored(record, first_attempt[0]) == len(first_attempt[0]):
        return
    sites = sites_of(order.work, record.book)
    if not any(
        fault.disk != "kept"
        or (fault.kind in ("kill", "rot") and not fault.may_cost_a_leader)
        or (fault.kind == "removal" and fault.node in sites and order.placed < fault.struck)
        for fault in record.faults
        if fault.ordered < order.ending.received
    ):
        findings.violate("resumes", f"{order} began again, though its first attempt could have been carried on")


def _checkpoints(order: Order) -> int:
    return order.work.iterations // ITERATIONS_A_CHECKPOINT if isinstance(order.work, Chain) else 0


def _losses(record: Record, order: Order) -> Counter[str]:
    sites, losses = sites_of(order.work, record.book), Counter()
    for fault in record.faults:
        if fault.site in sites and order.met(fault):
            losses[fault.site] += _replays(record, fault)
    return losses


def _replays(record: Record, fault: Fault) -> int:
    """Vectors lie beside the blocks, so they are lost whenever a shard moves: as a worker leaves, and as it returns."""
    if "-worker-" in fault.node:
        return 2
    if record.workers and fault.site == record.book.size.lenders[0] and fault.kind in ("kill", "rot"):
        return 2  # the gateway scans by itself, and then the workers come back together
    return _can_lose_vectors(fault)


def _stages_by_site(record: Record, order: Order) -> Counter[str]:
    """How many steps may go to rebuilding checkpoints. Only the site that lost them takes part in those."""
    return Counter({site: losses * _checkpoints(order) for site, losses in _losses(record, order).items()})


def _can_lose_vectors(fault: Fault) -> bool:
    """A site loses them with its memory, or when their lease lapses. A lease does not run while the site is paused."""
    if fault.kind == "cut":
        return fault.recovered - fault.ordered + SECONDS_BETWEEN_RENEWALS >= LEASE_SECONDS
    return fault.kind in ("kill", "rot")


class _Stamps:
    def __init__(self, findings: Findings):
        self._findings = findings
        self._tries = defaultdict(lambda: defaultdict(lambda: defaultdict(dict)))  # times, by attempt, step, site and try
        self._versions = defaultdict(set)  # by attempt and site
        self._newest_tries = {}  # by attempt, step and site
        self._receivers = {}  # by attempt and leader
        self._furthest = {}  # attempt, leader and step, by job and site

    def add(self, site: str, line: dict, time: float) -> None:
        job, attempt, leader = line["job"], line["attempt"], line["try"] // TRIES_PER_LEADER
        step = leader, line["step"]
        if self._receivers.setdefault((job, attempt, leader), line["to"]) != line["to"]:
            self._findings.violate("one-attempt", f"two coordinators shared the stamps of attempt {attempt} of job {job}")
        furthest = self._furthest.get((job, site), (0, 0, 0))
        # The reply to a try that was given up may lawfully come after that to the next step.
        newest_try = self._newest_tries[job, attempt, step, site] = max(
            line["try"], self._newest_tries.get((job, attempt, step, site), 0)
        )
        place = attempt, *step
        given_up = (attempt, *_after(step)) == furthest and line["try"] < newest_try
        if line["kind"] == "aggregate" and place < furthest and not given_up:
            claim = "fenced" if place[:2] < furthest[:2] else "carries-on"
            self._findings.violate(claim, f"line {line['seq']} of {site} goes back from {furthest} to {place}")
        self._furthest[job, site] = max(furthest, place)
        if line.get("what") != "busy":
            self._tries[job, attempt][step][site].setdefault(line["try"], time)
        if line["step"] > 0 and line["version"] is not None:
            self._versions[job, attempt, site].add(line["version"])

    def steps(self, job: str, attempt: int) -> Steps:
        steps = defaultdict(dict)
        for (leader, step), answers in self._tries[job, attempt].items():
            steps[leader][step] = min(time for tries in answers.values() for time in tries.values())
        return dict(steps)

    def check_result(self, order: Order, sites: set[str], stages: Counter[str]) -> None:
        """Every step of the attempt that counted needs one try that all of its sites answered, before the next began.

        Only the last step of a leader that was lost may have none. Nothing can have been computed from it.
        """
        job, attempt = order.job_id, order.result["attempt"]
        steps = self._tries[job, attempt]
        for site in sites:
            if not any(site in answers for answers in steps.values()):
                self._findings.violate("whole-log", f"{site} has no line for attempt {attempt} of {order}")
            if others := self._versions[job, attempt, site] - {order.result["versions"].get(site)}:
                self._findings.violate("pinned-version", f"{site} also answered {order} from {sorted(others)}")
        last_of_each_leader = {leader: (leader, step) for leader, step in sorted(steps)}
        cut_short = sorted(last_of_each_leader.values())[:-1]
        for step, answers in sorted(steps.items()):
            if step[1] == 0 or step in cut_short:
                continue
            if len(answers) == 1 and stages[lone := next(iter(answers))] > 0:
                stages[lone] -= 1
                continue
            if len(order.work.datasets) == 1 and set(answers) != sites:
                self._findings.violate(
                    "one-attempt", f"{sorted(sites - set(answers))} never logged step {step} of {order}"
                )
            elif not (ends := _ends_of_whole_tries(answers)):
                self._findings.violate("one-attempt", f"no try of step {step} of {order} was answered by all its sites")
            elif any(time < min(ends) for tries in steps.get(_after(step), {}).values() for time in tries.values()):
                self._findings.violate("one-attempt", f"{order} went on before any try of step {step} was whole")


def _after(step: tuple[int, int]) -> tuple[int, int]:
    leader, number = step
    return leader, number + 1


def _ends_of_whole_tries(answers: dict[str, dict[int, float]]) -> list[float]:
    """A line is written before its reply is sent, so no coordinator can have had a whole try earlier than this."""
    whole = set.intersection(*map(set, answers.values()))
    return [max(tries[number] for tries in answers.values()) for number in whole]
