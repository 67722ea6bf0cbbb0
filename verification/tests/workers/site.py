"""The site with workers, as its operator sees it."""

import json
import os
import shutil
import signal
import urllib.error
import urllib.request
from contextlib import contextmanager
from pathlib import Path

from ...harness.cluster import Cluster, eventually, running_cluster
from ...harness.data import LoanData

SITE = "lender-01"
MASTER = f"{SITE}-master"
WORKERS = [f"{SITE}-worker-{number}" for number in (1, 2, 3)]
PATIENCE = 300
ROWS = 40_000
LENDERS = {SITE: 0.24, "lender-02": 0.16}


def two_lenders(folder: Path) -> LoanData:
    data = LoanData.generate(folder, ROWS, seed=1)
    for site in data.sites.iterdir():
        if site.name not in LENDERS:
            shutil.rmtree(site)
    return data


def pooled_rows(data: LoanData) -> dict:
    """The two lenders hold the book's first rows."""
    rows = round(ROWS * sum(LENDERS.values()))
    return {file.stem: data[file.stem][:rows] for file in data.pooled.glob("*.npy")}


@contextmanager
def running_site(folder: Path, data: LoanData):
    with running_cluster(folder, data.sites, rtt_ms=1, workers=f"{SITE}={len(WORKERS)}") as cluster:
        yield SparkSite(cluster)


class SparkSite:
    def __init__(self, cluster: Cluster):
        self.cluster = cluster
        self.config_file = cluster.folder / "nodes" / SITE / "workers.json"

    @property
    def config(self) -> dict:
        return json.loads(self.config_file.read_text())

    def count(self, name: str) -> float:
        return self.cluster.metric(SITE, f"larkspur_site_workers_{name}_total")

    def ready(self) -> int:
        try:
            return int(self.cluster.metric(SITE, "larkspur_site_workers"))
        except OSError:
            return 0

    def await_ready(self, workers=len(WORKERS)) -> None:
        eventually(lambda: self.ready() == workers, PATIENCE, f"{workers} workers")

    def described(self, node: str) -> dict:
        description = self.cluster.description
        return (description["nodes"] | description["masters"])[node]

    def pid(self, node: str) -> int:
        return self.described(node)["pid"]

    def health(self, node: str) -> tuple[int, str]:
        status, body = self._page(node, "/health")
        return status, json.loads(body)["state"]

    def metrics(self, node: str) -> dict[str, float]:
        samples = [line.split(" ") for line in self._page(node, "/metrics")[1].splitlines() if line[:1] not in "#"]
        return {name: float(value) for name, value in samples}

    def _page(self, node: str, path: str) -> tuple[int, str]:
        address = self.described(node)["metrics"].removesuffix("/metrics") + path
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(address, timeout=60) as page:
                return page.status, page.read().decode()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read().decode()

    def signal(self, node: str, number: signal.Signals) -> None:
        os.kill(self.pid(node), number)

    def empty_disk(self, worker: str) -> None:
        for copy in self.copies(worker):
            copy.unlink()

    def copies(self, worker: str) -> list[Path]:
        return list(Path(self.cluster.nodes[worker]["dir"]).glob("tables/*"))



def thread_names(pid: int) -> set[str]:
    names = set()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        try:
            names.add((thread / "comm").read_text().strip())
        except (FileNotFoundError, ProcessLookupError):
            continue
    return names
