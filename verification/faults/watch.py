"""Reads the nodes while a trial runs: health, gauges, memory as the kernel counts it, and anchors."""

import json
import math
import os
import re
import sqlite3
import threading
import time
import urllib.error
import urllib.request
from contextlib import closing, suppress
from email.utils import parsedate_to_datetime
from http.client import HTTPException
from pathlib import Path
from urllib.parse import urlsplit

from ..harness.api import Api
from ..harness.cluster import Cluster
from .record import Record

PEAK = "larkspur_site_row_memory_peak_bytes"
INTERMEDIATES = "larkspur_site_intermediates"
SPILLED = "larkspur_site_spilled_bytes"
VERSIONS = "larkspur_site_versions"
WORK = "larkspur_site_work_memory_bytes"
WORKERS = "larkspur_site_workers"
PASSES = "larkspur_site_workers_passes_total"
MISSED_PASSES = "larkspur_site_workers_passes_missed_total"
ANONYMOUS = "RssAnon"
CAP = "heap and direct memory that the JVM may take"

REPLY_SECONDS = 3
LISTENING = "0A"  # the kernel's code for that state of a socket


class Watch:
    def __init__(self, cluster: Cluster, record: Record):
        self._cluster, self._record = cluster, record
        self._web = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=cluster.trust)
        )
        self._stopped = threading.Event()
        self.killed: set[tuple[str, int]] = set()  # nodes and process ids

    def __enter__(self) -> "Watch":
        for reading, gap in ((self._read_processes, 0.5), (self.read_gauges, 2), (self._read_anchors, 2)):
            threading.Thread(target=self._repeat, args=(reading, gap), daemon=True).start()
        return self

    def __exit__(self, *_) -> None:
        self._stopped.set()

    @property
    def coordinators(self) -> list[str]:
        return sorted(name for name in self._cluster.nodes if name.startswith("coordinator"))

    def health(self, coordinator: str) -> dict:
        return json.loads(self._fetch(self._health_address(coordinator)) or "{}")

    def clock(self, coordinator: str) -> float:
        """The date on its reply, or NaN if it does not answer."""
        date = self._fetch(self._health_address(coordinator), header="Date")
        return parsedate_to_datetime(date).timestamp() if date else math.nan

    def gauges(self, site: str) -> dict[str, float]:
        """Nothing if the site does not answer."""
        samples = [line.split(" ") for line in self._fetch(self._cluster.nodes[site]["metrics"]).splitlines()]
        return {sample[0]: float(sample[1]) for sample in samples if sample[0].startswith("larkspur_")}

    def read_gauges(self) -> None:
        for site in self._cluster.sites:
            for name, value in self.gauges(site).items():
                self._note(site, name, value)

    def inspect_sites(self) -> None:
        """What each site's JVM may take, and where it listens."""
        for site in self._cluster.sites:
            node = self._cluster.nodes[site]
            with suppress(OSError):
                if flags := Path(f"/proc/{node['pid']}/cmdline").read_text():
                    self._note(site, CAP, memory_cap(flags.split("\0")))
                self._record.open_ports[site] |= listening_ports(node["pid"]) - {urlsplit(node["metrics"]).port}

    def archived_segments(self, site: str) -> int:
        return len(list(self._record.archives[site].glob("*.jsonl.gz")))

    def stored_replies(self) -> dict[str, int]:
        """How many pieces of recovery logs each coordinator keeps for the next leader."""
        return {node: recovery_pieces(Path(self._cluster.nodes[node]["dir"])) for node in self.coordinators}

    def anchors(self, patience: float) -> dict:
        description = self._cluster.description
        with Api(description["api"], self._cluster.trust, description["tokens"]["analyst-001"], patience) as api:
            reply = api.request("GET", "/v1/anchors")
        return reply.body if reply.status == 200 else {}

    def _read_anchors(self) -> None:
        with suppress(TimeoutError):
            for site, anchor in self.anchors(REPLY_SECONDS).items():
                self._record.witnessed[site].add((anchor["seq"], anchor["hash"]))

    def _read_processes(self) -> None:
        for name, node in self._cluster.nodes.items():
            status = process_status(node["pid"])
            if (name, node["pid"]) in self.killed or self._stopped.is_set():
                continue
            if found := re.search(rf"{ANONYMOUS}:\s+(\d+) kB", status):
                self._note(name, ANONYMOUS, 1024 * int(found[1]))
            elif "-worker-" not in name:  # Spark itself replaces the process that scans, when it has a new gateway
                self._record.deaths.add(name)

    def _note(self, node: str, gauge: str, value: float) -> None:
        self._record.last[node, gauge] = value
        self._record.highest[node, gauge] = max(value, self._record.highest.get((node, gauge), 0))

    def _health_address(self, coordinator: str) -> str:
        return self._cluster.description["api"][self.coordinators.index(coordinator)] + "/health"

    def _fetch(self, address: str, header: str | None = None) -> str:
        with suppress(OSError, HTTPException):
            try:
                page = self._web.open(address, timeout=REPLY_SECONDS)
            except urllib.error.HTTPError as refusal:
                page = refusal
            with page:
                return page.headers[header] if header else page.read().decode()
        return ""

    def _repeat(self, reading, gap: float) -> None:
        while not self._stopped.is_set():
            reading()
            time.sleep(gap)


def recovery_pieces(disk: Path) -> int:
    count = 0
    for file in disk.glob("ledger/*/sm/ledger.db"):
        with closing(sqlite3.connect(f"{file.as_uri()}?mode=ro", uri=True)) as database:
            count += database.execute("SELECT count(*) FROM pieces WHERE document = 'RECOVERY'").fetchone()[0]
    return count


def process_status(pid: int) -> str:
    try:
        return Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return ""


def memory_cap(command: list[str]) -> float:
    """In bytes. Of a flag that is given twice the last counts, and without both there is no cap to speak of."""

    def size(flag: str) -> float:
        given = [found for word in command if (found := re.fullmatch(rf"{flag}(\d+)([kmg]?)", word, re.IGNORECASE))]
        return int(given[-1][1]) * 1024 ** " kmg".index(given[-1][2].lower() or " ") if given else math.inf

    return size("-Xmx") + size("-XX:MaxDirectMemorySize=")


def listening_ports(pid: int) -> set[int]:
    held = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError):
            held.add(os.readlink(descriptor))
    tables = [table for name in ("tcp", "tcp6") if (table := Path(f"/proc/{pid}/net/{name}")).exists()]
    sockets = [line.split() for table in tables for line in table.read_text().splitlines()[1:]]
    return {
        int(address.rsplit(":", 1)[1], 16)
        for _, address, _, state, _, _, _, _, _, inode, *_ in sockets
        if state == LISTENING and f"socket:[{inode}]" in held
    }
