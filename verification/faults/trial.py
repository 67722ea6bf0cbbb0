"""One scenario on a cluster of its own, from the start to the verdict."""

import json
import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from ..harness.cluster import Cluster, eventually, running_cluster
from ..harness.command import CommandFailed, larkspur
from .analysts import Analysts
from .book import Book
from .checks import boundary, explanations, ledger, loops, memory, outages, perimeter, removals, results, waits
from .checks.findings import Findings
from .clocks import separate_clocks
from .operations import Operator
from .record import Record
from .saboteur import Saboteur
from .scenarios import MIB, Scenario
from .stage import Inconclusive, Stage
from .watch import Watch

# A site that was never told of a job's end must let go of it by the time that the job could have been given up.
SETTLING_SECONDS = outages.DEADLINE_SECONDS + outages.GRACE_SECONDS
SECONDS_AFTER_A_BREAKDOWN = 30


@dataclass(frozen=True)
class Trial:
    name: str
    scenario: Scenario
    book: Book
    seed: int
    random_faults: int
    fault_seed: int
    folder: Path

    def run(self) -> Findings:
        """The cluster's files are kept only if something is found. The record always is."""
        scenario, findings, started = self.scenario, Findings(), time.monotonic()
        record = Record(self.book, scenario.budget(self.book), scenario.workers, scenario.masked_joins)
        shutil.rmtree(self.folder, ignore_errors=True)
        self.folder.mkdir(parents=True)
        options = {"coordinators": scenario.coordinators, "site_memory": f"{record.budget // MIB}MiB"}
        options |= {"workers": f"{self.book.size.lenders[0]}={scenario.workers}"} if scenario.workers else {}
        options |= {"allow_masked_joins": True, "dealers": scenario.dealers} if scenario.masked_joins else {}
        clocks = separate_clocks() if scenario.separate_clocks else nullcontext()
        with clocks, running_cluster(self.folder / "cluster", self.book.sources(0), **options) as cluster:
            record.dealers = set(cluster.dealers)
            record.logs = {site: Path(cluster.nodes[site]["boundary_log"]) for site in cluster.sites + cluster.dealers}
            record.log_copies = {site: _copy_of_log(cluster, site) for site in record.logs}
            anchors = self._play(scenario.play, cluster, record, findings)
            outputs = {name: _all_output(Path(node["output"])) for name, node in cluster.nodes.items()}
            record.out_of_memory = {name for name, output in outputs.items() if b"OutOfMemoryError" in output}
        record.save(self.folder / "record.jsonl")
        self._audit(record, anchors)
        findings.figures.append(_faults_in_words(record, time.monotonic() - started))
        for promise in (ledger, explanations, results, removals, loops, outages, waits, boundary, perimeter, memory):
            promise.check(record, findings)
        if not findings.violations:
            for bulk in ("cluster", "backups"):
                shutil.rmtree(self.folder / bulk, ignore_errors=True)
        return findings

    def _play(self, play, cluster: Cluster, record: Record, findings: Findings) -> dict:
        """Returns the coordinators' last anchors."""
        with Watch(cluster, record) as watch:
            hosts = (urlsplit(address).netloc for address in cluster.description["api"])
            record.apis = dict(zip(watch.coordinators, hosts, strict=True))
            watch.read_gauges()
            watch.inspect_sites()
            analysts = Analysts(cluster, record, self.seed)
            saboteur = Saboteur(cluster, record, analysts, watch)
            draws = self.seed, self.random_faults, self.fault_seed
            operator = Operator(cluster, record, analysts, saboteur)
            stage = Stage(self.book, analysts, saboteur, operator, watch, *draws, record.masked_joins)
            stage.start_arrivals()
            try:
                play(stage)
                stage.await_fresh_results()
            except Inconclusive as reason:
                findings.violate("inconclusive", str(reason))
            except (TimeoutError, CommandFailed, ProcessLookupError) as reason:
                findings.violate("recovers", str(reason))
            finally:
                saboteur.release_disks()
            try:
                broken = "recovers" in findings.violations
                analysts.finish(SECONDS_AFTER_A_BREAKDOWN if broken else self.book.size.patience)
                settle(watch, cluster, analysts, record)
                with suppress(TimeoutError):
                    eventually(lambda: not any(watch.stored_replies().values()), SETTLING_SECONDS, "replies to go")
                record.stored_replies = watch.stored_replies()
                watch.inspect_sites()
                return watch.anchors(SECONDS_AFTER_A_BREAKDOWN)
            except TimeoutError as reason:
                findings.violate("recovers", str(reason))
                return {}

    def _audit(self, record: Record, anchors: dict) -> None:
        file = self.folder / "anchors.json"
        file.write_text(json.dumps(anchors))

        def audit(site: str):
            archive = ("--archive", record.archives[site]) if site in record.archives else ()
            # A dealer has an anchor once it has dealt.
            anchor = () if site in record.dealers and site not in anchors else ("--anchor", file)
            return larkspur("audit", record.logs[site], *archive, *anchor, check=False)

        with ThreadPoolExecutor(4) as auditors:
            audits = auditors.map(audit, record.logs)
        record.failed_audits = {
            site: each.stderr + each.stdout for site, each in zip(record.logs, audits) if each.returncode
        }


def settle(watch: Watch, cluster: Cluster, analysts: Analysts, record: Record) -> None:
    """Reads the gauges before any failed job is cancelled, and again afterwards."""
    _await_idle(watch, cluster, memory.IDLE_UNASKED if analysts.failed_for_a_site() else memory.IDLE)
    record.left_unasked = dict(record.last)
    if analysts.failed_for_a_site():
        analysts.forgo_resuming()
        _await_idle(watch, cluster, memory.IDLE)


def _await_idle(watch: Watch, cluster: Cluster, idle: dict[str, int]) -> None:
    """Reads the gauges once the sites have let go of everything, or have had their time."""
    with suppress(TimeoutError):
        eventually(lambda: _idle(watch, cluster, idle), SETTLING_SECONDS, "the sites to let go")
    watch.read_gauges()


def _idle(watch: Watch, cluster: Cluster, idle: dict[str, int]) -> bool:
    readings = map(watch.gauges, cluster.sites)
    return all(idle.items() <= gauges.items() for gauges in readings)


def _all_output(file: Path) -> bytes:
    """With what the saboteur has moved away."""
    return b"".join(part.read_bytes() for part in file.parent.glob(f"{file.name}*"))


def _copy_of_log(cluster: Cluster, site: str) -> Path:
    settings = Path(cluster.nodes[site]["dir"]).parent / "config.json"
    return Path(json.loads(settings.read_text())["boundary_log_copy"])


def _faults_in_words(record: Record, seconds: float) -> str:
    kinds = Counter(fault.kind if fault.disk == "kept" else f"{fault.disk} disk" for fault in record.faults)
    in_flight = [fault.jobs_in_flight for fault in record.faults] or [0]
    return (
        f"{len(record.faults)} faults ({', '.join(f'{count} {kind}' for kind, count in kinds.most_common())}) "
        f"on {min(in_flight)} to {max(in_flight)} open jobs, and {len(record.publications) - len(record.book.size.sites)} "
        f"publications, in {seconds:.0f} s"
    )
