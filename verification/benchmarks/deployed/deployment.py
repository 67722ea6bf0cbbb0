"""A running consortium, as far as an analyst and a metrics scraper can see it."""

import json
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ...harness.cluster import Cluster

_COUNTERS = {
    "passes": "larkspur_site_passes_total",
    "scanned_bytes": "larkspur_site_scanned_bytes_total",
    "cpu_seconds": "larkspur_site_cpu_seconds_total",
}


class Deployment(Cluster):
    """Described like a local cluster's `cluster.json`, of which it needs `api`, `ca`, `tokens` and each site's `metrics`."""

    def __init__(self, file: Path):
        super().__init__(file.parent)
        self._description = json.loads(file.read_text())

    @property
    def description(self) -> dict:
        return self._description

    @property
    def sites(self) -> list[str]:
        return [name for name in self.nodes if not name.startswith("coordinator")]

    def counters(self) -> dict[str, Counter]:
        """By site."""

        def read(site: str) -> Counter:
            return Counter({name: self.metric(site, metric) for name, metric in _COUNTERS.items()})

        with ThreadPoolExecutor(32) as scrapers:
            return dict(zip(self.sites, scrapers.map(read, self.sites)))
