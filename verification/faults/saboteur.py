"""Does the harm, undoes it, and writes down when."""

import hashlib
import json
import math
import os
import re
import shutil
import signal
import time
from contextlib import contextmanager
from pathlib import Path
from random import Random
from typing import Iterable, Iterator

from ..harness.cluster import Cluster, eventually
from ..harness.lossy_link import DOWN, UP, LossyLink, lossy_links
from ..harness.relay import Relay, interpose
from . import clocks, faulty_disk
from .analysts import Analysts
from .book import LATER_EDITIONS
from .record import Fault, Publication, Record, Skew, instant
from .watch import INTERMEDIATES, WORKERS, Watch, process_status

RECOVERY_SECONDS = 120
UNSYNCED_SECONDS = 2
STUTTERS = 40
CELLS_BETWEEN_FLIPS = 1009
SECONDS_TO_COUNT_AS_STALLED = 5  # by docs/limits.md, a site's 120 s begin only then
RAFT_LOG = "ledger/*/current/log_*"


class Saboteur:
    def __init__(self, cluster: Cluster, record: Record, analysts: Analysts, watch: Watch):
        self._cluster, self._record, self._analysts, self._watch = cluster, record, analysts, watch
        self._dying: dict[str, str] = {}
        self._faulty_disks: dict[str, faulty_disk.FaultyDisk] = {}
        self._lossy_links: dict[tuple[str, str], LossyLink] = {}
        self._relays: dict[tuple[str, str], Relay] = {}
        with cluster.analyst() as api:
            sites = api.request("GET", "/v1/sites").body["sites"]
        record.publications += [Publication(site["name"], 0, site["version"], 0, 0) for site in sites]

    def publish(self, site: str) -> None:
        earlier = sum(each.site == site for each in self._record.publications)
        edition, ordered = LATER_EDITIONS[(earlier - 1) % len(LATER_EDITIONS)], time.time()
        said = self._cluster.command("publish", site, self._record.book.sources(edition) / site).stdout
        version = re.search(r"version (\w+)", said)[1]
        self._record.publications.append(Publication(site, edition, version, ordered, time.time()))

    def keep_no_old_version(self, site: str) -> None:
        """From now on it keeps a version that it has replaced only while a job needs it."""
        file = self._disk(site).parent / "policy.json"
        draft = file.with_suffix(".draft")
        draft.write_text(json.dumps(json.loads(file.read_text()) | {"kept_versions": 0}))
        draft.replace(file)

    def give_archive(self, site: str) -> None:
        """From its next start on, the site moves the old segments of its log there."""
        archive = self._disk(site).parent / "log-archive"
        self._configure(site, boundary_log_archives=[str(archive)])
        self._record.archives[site] = archive

    def give_relay(self, site: str, partner: str) -> None:
        """From its next start on, its link to that partner can be broken."""
        self._relays[site, partner] = interpose(self._cluster, site, partner)

    def give_lossy_links(self, site: str) -> None:
        """From its next start on, its links to the coordinators can lose packets."""
        self._lossy_links |= {(site, name): link for name, link in lossy_links(self._cluster, site).items()}

    def back_up(self, node: str) -> None:
        """Copies its disk as a crash would leave it. The node may later come back on that copy."""
        shutil.rmtree(self._backup(node), ignore_errors=True)
        with stopped(self._pid(node)):
            shutil.copytree(self._disk(node), self._backup(node) / "disk")
            shutil.copytree(self._marks(node), self._backup(node) / "marks")

    def rot(self, site: str, byte_of_cell: int) -> Fault:
        """Changes cells all over the largest file of a site that runs on. It stands still, so it sees no new time."""
        with self._recorded("rot", site) as fault, stopped(self._pid(site)):
            file = max(filter(Path.is_file, self._disk(site).rglob("*")), key=lambda each: each.stat().st_size)
            flip(file, range(byte_of_cell, file.stat().st_size, 8 * CELLS_BETWEEN_FLIPS))
        fault.lifted = time.time()
        return fault

    def delete(self, node: str, log: str) -> None:
        """Takes the files of one of its logs from a node that runs on."""
        if node in self._cluster.sites:
            self._witness_log(node, time.time() - UNSYNCED_SECONDS)
        with self._recorded("deletion", node) as fault:
            if log == "output":
                # The node cannot tell this from a deletion, and the checks can still read what it says.
                output = Path(self._cluster.nodes[node]["output"])
                output.rename(f"{output}.{len(self._record.faults)}")
            else:
                self._unlink(node, log)
        fault.lifted = time.time()

    def move_clock(self, node: str, seconds: int) -> Fault:
        with self._recorded("clock", node, clock_offset=seconds) as fault:
            self._set_clock(node, seconds)
        return fault

    def break_link(self, site: str, partner: str) -> Fault:
        with self._recorded("link", site, peer=partner) as fault:
            self._relays[site, partner].broken = True
        return fault

    def lose_packets(self, node: str, up: float = math.inf, down: float = math.inf) -> Fault:
        """Those above so many bytes, between a site and the coordinators or between a coordinator and the sites."""
        with self._recorded("loss", node) as fault:
            for link in self._lossy_links_of(node):
                link.largest = {UP: up, DOWN: down}
        return fault

    def strike(self, kind: str, node: str) -> Fault:
        pid = self._pid(node)
        with self._recorded(kind, node) as fault:
            if kind == "cut":
                self._cluster.command("cut", node)
            elif kind == "pause":
                os.kill(pid, signal.SIGSTOP)
            elif kind == "stall":
                self._faulty_disks[node] = faulty_disk.stalled(pid)
                time.sleep(SECONDS_TO_COUNT_AS_STALLED)
            elif kind == "unreadable":
                self._faulty_disks[node] = faulty_disk.unreadable(pid, self._disk(node))
            else:
                self._watch.killed.add((node, pid))
                self._dying[node] = _life(pid) or ""
                os.kill(pid, signal.SIGKILL)
        return fault

    def stutter(self, pause: Fault) -> None:
        """Lets a paused node run for a millisecond at a time, so that what it has to say comes out far apart."""
        pid = self._pid(pause.node)
        for _ in range(STUTTERS):
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.001)
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.1)

    def let_run(self, pause: Fault, seconds: float) -> None:
        os.kill(self._pid(pause.node), signal.SIGCONT)
        time.sleep(seconds)
        os.kill(self._pid(pause.node), signal.SIGSTOP)

    def lift(self, fault: Fault, disk="kept") -> None:
        """A node that was killed comes back on its own disk, or on an empty, old or corrupt one. A replaced one has no mark."""
        pid = self._pid(fault.node)
        if fault.kind == "cut" and fault.node in self._cluster.sites and not self._is_paused(fault.node):
            gauges = eventually(lambda: self._watch.gauges(fault.node), 60, f"the metrics of {fault.node}")
            fault.intermediates_when_lifted = gauges[INTERMEDIATES]
        fault.disk, fault.lifted = disk, time.time()
        if fault.kind == "cut":
            self._cluster.command("heal", fault.node)
        elif fault.kind == "pause":
            os.kill(pid, signal.SIGCONT)
        elif fault.kind in ("stall", "unreadable"):
            self._faulty_disks.pop(fault.node).release()
        elif fault.kind == "loss":
            for link in self._lossy_links_of(fault.node):
                link.heal()
        elif fault.kind == "link":
            self._relays[fault.node, fault.peer].broken = False
        elif fault.kind == "clock":
            self._set_clock(fault.node, 0)
            self._record.skews += (Skew(fault.node, fault.clock_offset, fault.ordered, time.time()),)
        else:
            self.await_death(fault.node)
            if fault.node in self._record.logs:
                self._witness_log(fault.node, fault.ordered - UNSYNCED_SECONDS)
            self._change_disk(fault.node, disk)
            self._cluster.command("start", fault.node)

    def await_death(self, node: str) -> None:
        eventually(lambda: _life(self._pid(node)) != self._dying[node], 60, f"{node} to die")

    def release_disks(self) -> None:
        """A scenario that breaks off may leave some faulty."""
        while self._faulty_disks:
            self._faulty_disks.popitem()[1].release()

    def leader(self) -> str:
        def only_leader():
            leaders = [node for node in self._unharmed() if self._watch.health(node).get("role") == "leader"]
            return leaders[0] if len(leaders) == 1 else None

        return eventually(only_leader, RECOVERY_SECONDS, "a leader")

    def await_site(self, site: str) -> None:
        def heard():
            health = self._watch.health(self.leader())
            return health and site not in health.get("missing_sites", [])

        eventually(heard, RECOVERY_SECONDS, f"{site} to rejoin")

    def await_recovery(self) -> None:
        """Until every site, and each coordinator whose fault has been lifted, is back at work with no help."""
        returning = [fault for fault in self._record.faults if fault.lifted < fault.recovered == math.inf]

        def recovered():
            healths = [self._watch.health(node) for node in self._unharmed()]
            leaders = [health for health in healths if health.get("role") == "leader"]
            return (
                len(leaders) == 1
                and all(health.get("role") in ("leader", "follower") for health in healths)
                and leaders[0]["ready"]
                and all(self._cluster.is_ready(each.node) for each in returning if each.node in self._record.logs)
                and self._has_its_workers()
            )

        eventually(recovered, RECOVERY_SECONDS, f"{', '.join(fault.node for fault in returning)} to rejoin")
        for fault in returning:
            fault.recovered = time.time()

    @contextmanager
    def _recorded(self, kind: str, node: str, **details) -> Iterator[Fault]:
        fault = Fault(kind, node, time.time(), math.inf, len(self._analysts.in_flight()), **details)
        yield fault
        fault.struck = time.time()
        self._record.faults.append(fault)

    def _set_clock(self, node: str, seconds: int) -> None:
        def reading() -> float:
            if node in self._watch.coordinators:
                return self._watch.clock(node)
            return instant(json.loads(next(self._lines_newest_first(node)))["time"])

        clocks.set_offset(self._disk(node).parent, seconds)
        eventually(lambda: abs(reading() - time.time() - seconds) < 10, 60, f"the clock of {node} to jump")

    def _unlink(self, node: str, log: str) -> None:
        if log == "Raft log":
            files = list(self._disk(node).glob(RAFT_LOG))
        else:
            first, second = (sorted(each[node].glob("*.jsonl")) for each in (self._record.logs, self._record.log_copies))
            files = {"boundary log": first, "second copy": second, "newest segments": first[-1:] + second[-1:]}[log]
        if not files:
            raise FileNotFoundError(f"{node} has no {log} to lose")
        for file in files:
            file.unlink(missing_ok=True)

    def _lossy_links_of(self, node: str) -> list[LossyLink]:
        return [link for ends, link in self._lossy_links.items() if node in ends]

    def _pid(self, node: str) -> int:
        description = self._cluster.description
        return (description["nodes"] | description["masters"])[node]["pid"]

    def _is_paused(self, node: str) -> bool:
        return any((each.kind, each.node, each.lifted) == ("pause", node, math.inf) for each in self._record.faults)

    def _has_its_workers(self) -> bool:
        workers = self._record.workers
        return not workers or self._watch.gauges(self._record.book.size.lenders[0]).get(WORKERS) == workers

    def _unharmed(self) -> list[str]:
        harmed = {fault.node for fault in self._record.faults if fault.lifted == math.inf and fault.kind != "clock"}
        return [node for node in self._watch.coordinators if node not in harmed]

    def _witness_log(self, site: str, settled: float) -> None:
        """Notes a line that must outlive the disk. Those of the last moments may never have been synced, or sent."""
        for text in self._lines_newest_first(site):
            if instant((line := json.loads(text))["time"]) < settled:
                self._record.witnessed[site].add((line["seq"], hashlib.sha256(text).hexdigest()))
                return

    def _lines_newest_first(self, site: str) -> Iterator[bytes]:
        for file in sorted(Path(self._cluster.nodes[site]["boundary_log"]).glob("*.jsonl"), reverse=True):
            yield from reversed(file.read_bytes().split(b"\n")[:-1])

    def _change_disk(self, node: str, disk: str) -> None:
        if disk == "kept":
            return
        folder = self._disk(node)
        if disk == "corrupt":
            for file in sorted(folder.rglob("*")):
                if file.is_file() and file.stat().st_size:
                    flip(file, {Random(place).randrange(file.stat().st_size) for place in range(5)})
        elif disk == "logless":
            self._unlink(node, "Raft log")
        elif disk in ("empty", "replaced"):
            # Spark may already have started a worker's next process, which is filling the folder again.
            shutil.rmtree(folder, ignore_errors="-worker-" in node)
            folder.mkdir(exist_ok=True)
            if disk == "replaced":
                shutil.rmtree(self._marks(node))
                if node in self._cluster.sites:
                    self._name_its_data(node)
        elif disk == "old-mark":
            _replace(self._marks(node), self._backup(node) / "marks")
        elif disk == "swapped":
            _swap(folder, self._backup(node) / "disk")
            _swap(self._marks(node), self._backup(node) / "marks")
        else:
            _replace(folder, self._backup(node) / "disk")
            if disk == "restored":
                _replace(self._marks(node), self._backup(node) / "marks")

    def _name_its_data(self, site: str) -> None:
        """What docs/operations.md asks of the operator of a site that has lost its mark."""
        edition = [each.edition for each in self._record.publications if each.site == site][-1]
        self._configure(site, source_dir=str(self._record.book.sources(edition) / site))
        (self._marks(site) / "store").mkdir(parents=True)

    def _configure(self, site: str, **changes) -> None:
        settings = self._disk(site).parent / "config.json"
        settings.write_text(json.dumps(json.loads(settings.read_text()) | changes))

    def _disk(self, node: str) -> Path:
        return Path(self._cluster.nodes[node]["dir"])

    def _marks(self, node: str) -> Path:
        return self._disk(node).parent / "marks"

    def _backup(self, node: str) -> Path:
        return self._cluster.folder.parent / "backups" / node


@contextmanager
def stopped(pid: int) -> Iterator[None]:
    os.kill(pid, signal.SIGSTOP)
    try:
        eventually(lambda: _stands_still(pid), 60, f"process {pid} to stop")
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def _replace(folder: Path, copy: Path) -> None:
    shutil.rmtree(folder)
    shutil.copytree(copy, folder)


def _swap(folder: Path, copy: Path) -> None:
    aside = folder.rename(copy.with_name("aside"))
    copy.rename(folder)
    aside.rename(copy)


def _stands_still(pid: int) -> bool:
    return all("\nState:\tT" in process_status(int(task)) for task in os.listdir(f"/proc/{pid}/task"))


def _life(pid: int) -> str | None:
    """When the process started, or None once its last thread has gone. Its id alone may soon be a stranger's."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    except OSError:
        return None
    state, threads, started = fields[0], fields[17], fields[19]
    return None if (state, threads) == ("Z", "1") else started


def flip(file: Path, offsets: Iterable[int]) -> None:
    """Changes these bytes, and neither the size nor the time."""
    before = file.stat()
    with open(file, "r+b") as content:
        for offset in offsets:
            content.seek(offset)
            byte = content.read(1)[0]
            content.seek(offset)
            content.write(bytes([byte ^ 0x10]))
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
