"""A local cluster, driven from outside."""

import json
import os
import signal
import ssl
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path
from urllib.parse import urljoin

from .api import Api, Outcome
from .command import larkspur

ANALYSTS = 200
ANY_SCRIPT = Path(__file__).with_name("any-script.json")


@contextmanager
def running_cluster(folder: Path, data: Path, **options):
    """Options are those of `cluster up`, as in `rtt_ms=1` or `allow_masked_joins=True`.

    The sites admit any script, unless `policy` names another file, or is None for the command's default.
    """
    options = {name: value for name, value in ({"policy": ANY_SCRIPT} | options).items() if value is not None}
    flags = [part for name, value in options.items() for part in (f"--{name.replace('_', '-')}", value)]
    flags = [part for part in flags if part is not True]
    try:
        larkspur("cluster", "up", "--dir", folder, "--data", data, *flags)
        yield Cluster(Path(folder))
    finally:
        larkspur("cluster", "down", "--dir", folder, check=False)


class Cluster:
    def __init__(self, folder: Path):
        self.folder = folder

    @property
    def description(self) -> dict:
        """Read anew each time, since a restart changes it."""
        return json.loads((self.folder / "cluster.json").read_text())

    @property
    def nodes(self) -> dict[str, dict]:
        return self.description["nodes"]

    @property
    def sites(self) -> list[str]:
        return [name for name, node in self.nodes.items() if "boundary_log" in node and name not in self.dealers]

    @property
    def dealers(self) -> list[str]:
        return [name for name in self.nodes if name.startswith("dealer-")]

    @cached_property
    def trust(self) -> ssl.SSLContext:
        return ssl.create_default_context(cafile=self.description["ca"])

    def analyst(self, number=1) -> Api:
        """Numbers past the last analyst start again at the first."""
        description = self.description
        analysts = sum(name.startswith("analyst-") for name in description["tokens"])
        return Api(description["api"], self.trust, description["tokens"][f"analyst-{(number - 1) % analysts + 1:03d}"])

    def run(self, script: str, args: dict, **options) -> Outcome:
        with self.analyst() as api:
            return api.run(script, args, **options)

    def run_all(self, jobs: list[tuple[str, dict]], at_once=16, **options) -> list[Outcome]:
        def run(number):
            with self.analyst(number + 1) as api:
                return api.run(*jobs[number], **options)

        with ThreadPoolExecutor(at_once) as analysts:
            return list(analysts.map(run, range(len(jobs))))

    def command(self, verb: str, *args, check=True):
        return larkspur("cluster", verb, "--dir", self.folder, *args, check=check)

    def links(self) -> dict[str, dict[str, int]]:
        return json.loads(self.command("links").stdout)

    def kill(self, node: str) -> None:
        os.kill(self.nodes[node]["pid"], signal.SIGKILL)

    def metric(self, site: str, name: str) -> float:
        """Summed over its labels."""
        with _direct().open(self.nodes[site]["metrics"], timeout=60) as page:
            samples = [line.rsplit(" ", 1) for line in page.read().decode().splitlines() if line[:1] not in "#"]
        values = [float(value) for series, value in samples if series.split("{")[0] == name]
        assert values, f"{site} has no metric {name}"
        return sum(values)

    def is_ready(self, node: str) -> bool:
        """Of the coordinators, only the leader is."""
        description = self.description
        base = description["nodes"][node].get("metrics") or description["api"][int(node.rsplit("-", 1)[1]) - 1]
        try:
            with _direct(urllib.request.HTTPSHandler(context=self.trust)).open(urljoin(base, "/health"), timeout=10):
                return True
        except OSError:
            return False

    def leader(self) -> str | None:
        return next((name for name in self.nodes if name.startswith("coordinator") and self.is_ready(name)), None)

    def boundary_log(self, site: str) -> list[dict]:
        files = sorted(Path(self.nodes[site]["boundary_log"]).glob("*.jsonl"))
        return [json.loads(line) for file in files for line in file.read_text().splitlines(True) if line[-1] == "\n"]

    def failed_audits(self) -> dict[str, str]:
        """What `larkspur audit` says of each boundary log that is not whole and clean."""
        nodes, sites = self.nodes, self.sites + self.dealers
        with ThreadPoolExecutor(4) as auditors:
            audits = auditors.map(lambda site: larkspur("audit", nodes[site]["boundary_log"], check=False), sites)
        return {site: audit.stdout + audit.stderr for site, audit in zip(sites, audits) if audit.returncode != 0}


def eventually(condition, timeout: float, what: str):
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout:.0f} s for {what}")
        time.sleep(0.1)
    return value


def _direct(*handlers):
    """The nodes are on this machine, whatever proxy the environment names."""
    return urllib.request.build_opener(urllib.request.ProxyHandler({}), *handlers)
