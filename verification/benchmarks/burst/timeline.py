"""Where a burst's time goes: when the lenders finish each kind of job, and what each node does until nine in ten have finished."""

import math
import threading
import time
from collections import Counter
from dataclasses import dataclass, field
from datetime import datetime
from itertools import pairwise
from pathlib import Path

from ...harness.cluster import Cluster
from .usage import machine_seconds, process_seconds

SECONDS_BETWEEN_LOOKS = 1.0
LINK_BYTES_A_SECOND = 125e6
SHARES = (0.5, 0.9, 1.0)
LAST_JOBS_SHOWN = 3


@dataclass(frozen=True)
class Look:
    at: float  # seconds after the start
    machine: float  # processor seconds so far, of all processes
    cpu: dict[str, float]  # the same, by node
    states: dict[str, str]  # by node: computing, disk or waiting


@dataclass
class Timeline:
    """Looks at every node's threads once a second, while it is entered."""

    cluster: Cluster
    looks: list[Look] = field(default_factory=list)
    start: float = math.nan
    _ended: threading.Event = field(default_factory=threading.Event)

    def __enter__(self) -> "Timeline":
        self.start = time.time()
        self._look()
        self._watcher = threading.Thread(target=self._watch, daemon=True)
        self._watcher.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._ended.set()
        self._watcher.join()
        self._look()

    def _watch(self) -> None:
        while not self._ended.wait(SECONDS_BETWEEN_LOOKS):
            self._look()

    def _look(self) -> None:
        pids = {name: node["pid"] for name, node in self.cluster.nodes.items()}
        cpu = {name: process_seconds(pid) for name, pid in pids.items()}
        states = {name: _state_of(pid) for name, pid in pids.items()}
        self.looks.append(Look(time.time() - self.start, machine_seconds(), cpu, states))

    def figures(self, kinds: dict[str, str]) -> dict:
        """`kinds` gives each job's kind, by its id. A lender has finished a kind when its last aggregate for one has left."""
        ends: dict[str, dict[str, float]] = {}
        sent: dict[str, list[tuple[float, int]]] = {}
        for lender in (site for site in self.cluster.sites if site.startswith("lender")):
            for line in self.cluster.boundary_log(lender):
                if line["kind"] == "aggregate" and line["job"] in kinds:
                    at = datetime.fromisoformat(line["time"].replace("Z", "+00:00")).timestamp() - self.start
                    sent.setdefault(lender, []).append((at, line["bytes"]))
                    for kind in (kinds[line["job"]], "all"):
                        ends.setdefault(kind, {})[lender] = at
        finished = {kind: [_rank(list(each.values()), share) for share in SHARES] for kind, each in ends.items()}
        until = finished["all"][1] if finished else math.inf
        looks = [look for look in self.looks if look.at <= until]
        looks = looks if len(looks) > 1 else self.looks
        seconds = looks[-1].at - looks[0].at
        nodes = {
            node: {
                **{state: count / len(looks) for state, count in Counter(each.states[node] for each in looks).items()},
                "cores": max(0.0, looks[-1].cpu[node] - looks[0].cpu[node]) / seconds,
                "sending": sum(size for at, size in sent.get(node, []) if at <= until) / LINK_BYTES_A_SECOND / seconds,
            }
            for node in looks[0].cpu
        }
        tenths = [self.looks[round(tenth * (len(self.looks) - 1) / 10)] for tenth in range(11)]
        busy = [(b.machine - a.machine) / (b.at - a.at) for a, b in pairwise(tenths) if b.at > a.at]
        return {"finished": finished, "nodes": nodes, "busy_cores": busy}


def _rank(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def _state_of(pid: int) -> str:
    """A thread that waits for a core counts as computing."""
    states = set()
    try:
        for thread in Path(f"/proc/{pid}/task").iterdir():
            try:
                states.add((thread / "stat").read_text().rsplit(")", 1)[1].split()[0])
            except OSError:
                continue
    except OSError:
        return "waiting"
    return "computing" if "R" in states else "disk" if "D" in states else "waiting"


def summary(result: dict) -> list[str]:
    timeline = result["timeline"]
    lines = [f"{'lenders done, s':<16}{'half':>9}{'90%':>9}{'last':>9}"]
    lines += [f"{kind:<16}" + "".join(f"{at:>9.1f}" for at in ends) for kind, ends in sorted(timeline["finished"].items())]
    shares = ("computing", "disk", "waiting", "sending")
    lines.append(f"{'until 90%':<16}" + "".join(f"{name:>10}" for name in (*shares, "cores")))
    lenders = sorted(node for node in timeline["nodes"] if node.startswith("lender"))
    coordinators = [node for node in timeline["nodes"] if node.startswith("coordinator")]
    leader = max(coordinators, key=lambda node: timeline["nodes"][node]["cores"])
    for node in dict.fromkeys([lenders[0], lenders[len(lenders) // 2], lenders[-1], leader]):
        used = timeline["nodes"][node]
        lines.append(f"{node:<16}" + "".join(f"{used.get(name, 0):>10.0%}" for name in shares) + f"{used['cores']:>10.1f}")
    lines.append("busy cores, by tenths of the time: " + " ".join(f"{cores:.0f}" for cores in timeline["busy_cores"]))
    for job in sorted(result["jobs"], key=lambda job: -job["wait"])[:LAST_JOBS_SHOWN]:
        trips = (job["stats"] or {}).get("round_trips")
        lines.append(f"among the last: {job['kind']}, {job['wait']:.1f} s, {trips} round trips")
    return lines
