"""The site with workers, as its operator sees it."""

import json
import os
import signal
from pathlib import Path

from ..harness.cluster import Cluster, eventually

SITE = "lender-01"
MASTER = f"{SITE}-master"
WORKERS = [f"{SITE}-worker-{number}" for number in (1, 2, 3)]
PATIENCE = 300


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

    def pid(self, node: str) -> int:
        description = self.cluster.description
        return (description["nodes"] | description["masters"])[node]["pid"]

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
