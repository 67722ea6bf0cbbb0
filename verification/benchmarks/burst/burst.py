"""The analysts: each submits one script at its appointed time, and waits for it."""

import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from dataclasses import dataclass
from pathlib import Path

from ...harness.api import ENDED, Api, Outcome
from ...harness.cluster import Cluster, eventually
from .jobs import Logistic
from .means import Means
from .mixes import Arrival
from .scripts import submission
from .timeline import Timeline
from .usage import Usage, metric_by_site

LARGEST_LENDER = "lender-01"
TRIPS_OF_A_PREDICTION = 12

# What the API's client raises if no coordinator answers, or one denies a job that it has accepted.
LOST = (TimeoutError, AssertionError)


@dataclass(frozen=True)
class Kill:
    node: str
    at: float  # seconds after the start
    downtime: float  # until the site, or some coordinator, served again
    used: Usage


@dataclass(frozen=True)
class Burst:
    outcomes: list[Outcome]
    seconds: float
    usage: Usage
    kill: Kill | None
    acceptance: float  # the longest that a job waited to be accepted
    most_passes: float  # that one job joined at one site
    silent_sites: list[str]  # those that gave no metrics afterwards
    out_of_memory: list[str]  # the nodes that logged an OutOfMemoryError
    timeline: dict
    means: list[float]  # their waits


def run_burst(
    cluster: Cluster,
    arrivals: list[Arrival],
    kill: str | None,
    timeout: float,
    force: dict | None = None,
    at_peak: bool = False,
    means: Means | None = None,
) -> Burst:
    analysts = Analysts(cluster, arrivals, force)
    before = Usage.before(cluster)
    with Timeline(cluster) as timeline, means or nullcontext():
        outcomes, seconds, killed = analysts.run(timeout, kill, at_peak)
    after = Usage.after(cluster)
    analysts.fetch_outputs(outcomes)
    passes = metric_by_site(cluster, cluster.sites, "larkspur_site_job_passes_most")
    kinds = {each.job.get("id"): arrival.job.kind for arrival, each in zip(arrivals, outcomes, strict=True)}
    return Burst(
        outcomes,
        seconds,
        (after + killed.used if killed else after) - before,
        killed,
        analysts.acceptance(),
        most_passes=max(passes.values(), default=math.nan),
        silent_sites=[site for site in cluster.sites if site not in passes],
        out_of_memory=[node for node in cluster.nodes if _ran_out_of_memory(cluster.folder / "nodes" / node)],
        timeline=timeline.figures({job: kind for job, kind in kinds.items() if job}),
        means=means.waits() if means else [],
    )


def _ran_out_of_memory(folder: Path) -> bool:
    return any(b"OutOfMemoryError" in log.read_bytes() for log in folder.glob("output.log*"))


def _lost(problem: Exception) -> dict:
    return {"state": "FAILED", "error": {"code": "NO_ANSWER", "message": str(problem)}}


class Analysts:
    """A wait runs from the appointed time, so it includes connecting and any delay in this client."""

    def __init__(self, cluster: Cluster, arrivals: list[Arrival], force: dict | None = None):
        self._cluster = cluster
        self._all = [_Analyst(cluster.analyst(number + 1), arrival, force) for number, arrival in enumerate(arrivals)]

    def run(self, timeout: float, kill: str | None = None, at_peak=False) -> tuple[list[Outcome], float, Kill | None]:
        """Returns the outcomes, the seconds that they took together, and what was killed."""
        clock = _Clock(len(self._all))
        with ThreadPoolExecutor(len(self._all) + 1) as threads:
            waits = [threads.submit(analyst.run, clock, timeout) for analyst in self._all]
            killing = threads.submit(self._kill, kill, at_peak, clock, timeout) if kill else None
            outcomes = [wait.result() for wait in waits]
            return outcomes, clock.now(), killing.result() if killing else None

    def _kill(self, victim: str, at_peak: bool, clock: "_Clock", timeout: float) -> Kill:
        if at_peak:
            eventually(lambda: all(each.job_id or each.finished for each in self._all), timeout, "the peak")
        else:
            _await_midway(self._cluster, self._all)
        return _kill_and_start(self._cluster, victim, clock)

    def acceptance(self) -> float:
        return max(analyst.accepted_after for analyst in self._all)

    def fetch_outputs(self, outcomes: list[Outcome]) -> None:
        def fetch(analyst: _Analyst, outcome: Outcome) -> None:
            with analyst.api as api:
                try:
                    outcome.outputs = api.outputs(outcome.job)
                except LOST as problem:
                    outcome.job |= _lost(problem)

        with ThreadPoolExecutor(len(self._all)) as threads:
            list(threads.map(fetch, self._all, outcomes))


class _Clock:
    """Starts when every analyst is ready."""

    def __init__(self, analysts: int):
        self._zero = math.inf
        self._ready = threading.Barrier(analysts, action=self._start)

    def wait_until(self, seconds: float) -> None:
        self._ready.wait()
        time.sleep(max(0, seconds - self.now()))

    def now(self) -> float:
        return time.monotonic() - self._zero

    def _start(self) -> None:
        self._zero = time.monotonic()


class _Analyst:
    def __init__(self, api: Api, arrival: Arrival, force: dict | None):
        self.api, self.arrival, self.force = api, arrival, force or {}
        self._submission = submission(arrival.job)
        lenders = arrival.job.design.lenders
        self._sites = {"sites": [f"lender-{number:02}" for number in lenders]} if lenders else {}
        self.job_id, self.accepted_after, self.finished = None, math.inf, False

    def run(self, clock: _Clock, timeout: float) -> Outcome:
        clock.wait_until(self.arrival.at)
        try:
            reply = self.api.submit(*self._submission, force=self.force, **self._sites)
            self.job_id, self.accepted_after = reply.body.get("id"), clock.now() - self.arrival.at
            job = self.api.wait(self.job_id, timeout) if reply.status == 202 else {"state": "FAILED", **reply.body}
        except LOST as problem:
            job = _lost(problem)
        finally:
            self.finished = True
        return Outcome(job, clock.now() - self.arrival.at)


def _await_midway(cluster: Cluster, analysts: list[_Analyst]) -> None:
    """Midway is when the first logistic job has made half its round trips."""
    number, watched = next((n, each) for n, each in enumerate(analysts, 1) if isinstance(each.arrival.job, Logistic))
    eventually(lambda: watched.job_id or watched.finished, 600, "the watched job to be accepted")
    trips = watched.arrival.job.iterations if watched.force.get("loops") == "step" else TRIPS_OF_A_PREDICTION
    with cluster.analyst(number) as api:
        while watched.job_id and (job := api.job(watched.job_id))["state"] not in ENDED:
            stats = job["stats"]
            if stats["round_trips"] >= trips / 2:
                break
            time.sleep(0.25)


def _kill_and_start(cluster: Cluster, victim: str, clock: _Clock) -> Kill:
    node = LARGEST_LENDER if victim == "largest-lender" else eventually(cluster.leader, 60, "a leader")
    used, at = Usage.of_node(cluster, node), clock.now()
    cluster.kill(node)
    eventually(lambda: cluster.command("start", node, check=False).returncode == 0, 60, f"{node} to start")
    eventually(cluster.leader if victim == "leader" else lambda: cluster.is_ready(node), 600, f"{victim} to serve")
    return Kill(node, at, clock.now() - at, used)
