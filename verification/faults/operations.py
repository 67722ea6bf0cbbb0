"""Backs up, restores and changes the list of sites, as docs/ledger.md and docs/operations.md say, and writes down when."""

import json
import math
import time
from pathlib import Path

from ..harness.cluster import Cluster, eventually
from ..harness.command import larkspur
from .analysts import Analysts
from .record import Fault, Record
from .saboteur import RECOVERY_SECONDS, Saboteur

BEHIND = 6  # the exit status of a backup that would lack jobs


class Operator:
    def __init__(self, cluster: Cluster, record: Record, analysts: Analysts, saboteur: Saboteur) -> None:
        self._cluster, self._record, self._analysts, self._saboteur = cluster, record, analysts, saboteur
        self._backup = cluster.folder.parent / "backups" / "ledger"

    def back_up(self, first_choice: str, otherwise: str) -> float:
        """Returns when the command began that succeeded."""
        self._backup.parent.mkdir(exist_ok=True)
        began = time.time()
        if larkspur("backup", self._settings(first_choice), self._backup, check=False).returncode == BEHIND:
            began = time.time()
            larkspur("backup", self._settings(otherwise), self._backup)
        return began

    def restore(self, backup_began: float) -> None:
        deaths = [self._saboteur.strike("kill", node) for node in self._record.apis]
        for death in deaths:
            self._saboteur.await_death(death.node)
        self._analysts.give_up_all_since(backup_began)
        for death in deaths:
            larkspur("restore", self._settings(death.node), self._backup)
        for death in deaths:
            self._saboteur.lift(death)
            death.disk = "backed-up"
        self._saboteur.await_recovery()

    def unlist(self, site: str) -> None:
        self._list([other for other in self._cluster.sites if other != site])
        eventually(lambda: not self._cluster.is_ready(site), RECOVERY_SECONDS, f"{site} to be turned away")

    def remove(self, site: str) -> None:
        """It must have been unlisted."""
        removal = self._note("removal", site, math.inf)
        larkspur("operator", "remove-site", "--dir", self._cluster.folder, site)
        removal.struck = time.time()

    def list_all(self) -> None:
        for fault in self._record.faults:
            if fault.kind == "removal":
                fault.lifted = min(fault.lifted, time.time())
        self._list(self._cluster.sites)
        eventually(lambda: all(map(self._cluster.is_ready, self._cluster.sites)), RECOVERY_SECONDS, "every site")
        self._saboteur.await_recovery()

    def _list(self, sites: list[str]) -> None:
        """Each coordinator restarts itself when it sees that."""
        for node in self._record.apis:
            self._note("settings", node, time.time())
            file = self._settings(node)
            file.write_text(json.dumps(json.loads(file.read_text()) | {"sites": sites}))

    def _note(self, kind: str, node: str, lifted: float) -> Fault:
        now = time.time()
        self._record.faults.append(fault := Fault(kind, node, now, now, len(self._analysts.in_flight()), lifted=lifted))
        return fault

    def _settings(self, node: str) -> Path:
        return Path(self._cluster.nodes[node]["dir"]).parent / "config.json"
