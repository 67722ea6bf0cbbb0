"""What the cluster has used so far, read from outside its processes where that is possible."""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from http.client import HTTPException
from pathlib import Path

from ...harness.cluster import Cluster
from ...harness.command import CommandFailed

TICKS = os.sysconf("SC_CLK_TCK")
SITE_METRICS = ("larkspur_site_scanned_bytes_total", "larkspur_site_passes_total")


@dataclass(frozen=True)
class Usage:
    cpu: Counter  # seconds, by node, and for "client" and the whole "machine"
    scanned: Counter  # bytes, by site
    passes: Counter  # by site
    wan: Counter  # bytes, "sent" and "received" by all the sites

    @staticmethod
    def before(cluster: Cluster) -> "Usage":
        """Reads the processor last, so that taking the other readings is not charged."""
        wan, scanned = _wan(cluster), _scanned(cluster, cluster.sites)
        return Usage(_cpu(cluster), *scanned, wan)

    @staticmethod
    def after(cluster: Cluster) -> "Usage":
        return Usage(_cpu(cluster), *_scanned(cluster, cluster.sites), _wan(cluster))

    @staticmethod
    def of_node(cluster: Cluster, node: str) -> "Usage":
        """The counters that killing this node would reset."""
        scanned = _scanned(cluster, [node] if node in cluster.sites else [])
        return Usage(Counter({node: process_seconds(cluster.nodes[node]["pid"])}), *scanned, Counter())

    def __add__(self, other: "Usage") -> "Usage":
        return Usage(
            self.cpu + other.cpu, self.scanned + other.scanned, self.passes + other.passes, self.wan + other.wan
        )

    def __sub__(self, other: "Usage") -> "Usage":
        return Usage(
            self.cpu - other.cpu, self.scanned - other.scanned, self.passes - other.passes, self.wan - other.wan
        )

    def cpu_by_group(self) -> dict[str, float]:
        """`other` is the link shaper, the kernel's own work, and whatever else ran on the machine."""
        groups = Counter()
        for name, seconds in self.cpu.items():
            groups[name.split("-")[0]] += seconds
        machine = groups.pop("machine", 0)
        return {**groups, "other": max(0, machine - groups.total())}


def machine_seconds() -> float:
    """Of the cores that we may use, since the machine started. Time that a hypervisor took away counts as used."""
    ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    ticks = 0
    for name, *counts in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in ours:
            user, nice, system, _, _, interrupts, soft, stolen = map(int, counts[:8])
            ticks += user + nice + system + interrupts + soft + stolen
    return ticks / TICKS


def _cpu(cluster: Cluster) -> Counter:
    seconds = {name: process_seconds(node["pid"]) for name, node in cluster.nodes.items()}
    return Counter(seconds, client=time.process_time(), machine=machine_seconds())


def process_seconds(pid: int) -> float:
    """Zero for a process that has died."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    except OSError:
        return 0
    return (int(fields[11]) + int(fields[12])) / TICKS


def _scanned(cluster: Cluster, sites: list[str]) -> tuple[Counter, Counter]:
    scanned, passes = (metric_by_site(cluster, sites, name) for name in SITE_METRICS)
    return scanned, passes


def metric_by_site(cluster: Cluster, sites: list[str], name: str) -> Counter:
    """Without the sites that do not answer."""

    def read(site: str) -> dict[str, float]:
        try:
            return {site: cluster.metric(site, name)}
        except (OSError, HTTPException):
            return {}

    with ThreadPoolExecutor(max(1, len(sites))) as readers:
        return Counter({site: value for found in readers.map(read, sites) for site, value in found.items()})


def _wan(cluster: Cluster) -> Counter:
    try:
        return sum(map(Counter, cluster.links().values()), Counter())
    except CommandFailed:
        return Counter()
