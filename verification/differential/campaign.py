"""Runs many random scripts on clusters of their own, and keeps what went wrong."""

import hashlib
import multiprocessing
import os
import re
import signal
import subprocess
import tempfile
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from random import Random

from ..harness.api import Api, Outcome
from ..harness.cluster import ANY_SCRIPT, Cluster
from ..harness.command import ROOT, CommandFailed
from . import books, printing
from .descents import random_descent, random_textbook_descent
from .designs import random_design
from .feedback import random_feedback
from .joins import random_join
from .ledgers import random_ledger
from .loops import random_loop
from .portfolios import random_portfolio
from .scripts import random_script
from .shrink import shrink
from .ties import random_tie
from .verdict import Kind, Reference, Verdict, judge, judge_proven

# A family's generator, and how many of its consecutive seeds share a book.
FAMILIES = {
    "scripts": (random_script, 200),
    "portfolios": (random_portfolio, 200),
    "ledgers": (random_ledger, 100),
    "joins": (random_join, 100),
    "loops": (random_loop, 25),
    "ties": (random_tie, 50),
    "designs": (random_design, 50),
    "feedback": (random_feedback, 25),
    "descents": (random_descent, 200),
    "textbook": (random_textbook_descent, 200),
}
DESCENTS = ("descents", "textbook")
FIRST_BOOKS = {"portfolios": books.AGED, "ledgers": books.REPEATING}
BOOKS_PER_CLUSTER = 25
FINDINGS = (Kind.WRONG, Kind.BROKEN, Kind.NEEDLESS)
# bin/test gives each task a folder of its own.
FINDINGS_FOLDER = Path(os.environ.get("LARKSPUR_FINDINGS") or ROOT / ".build" / "differential")
JOB_SECONDS = 300
# On small data the planner would seldom take these by itself. A script names its own in a comment.
PLANS = ("gram=centre", "gram=centre", "gram=sites", "gram=scan", "rows=fuse", "rows=keep", "rows=recompute")
FORCED_SHARE = 0.25
AHEAD = "ran ahead"
GRAM = 'X = read("{}"); write(t(X) %*% X, "out1")'


@dataclass(frozen=True)
class Engine:
    """What is under test, and how it is driven."""

    checkout: Path = ROOT
    force: dict[str, str] = field(default_factory=dict)
    at_once: int = 8
    findings: Path = FINDINGS_FOLDER
    prints: bool = False

    @contextmanager
    def serving(self, datasets: set[str]) -> Iterator["Session"]:
        with tempfile.TemporaryDirectory(prefix="differential-") as scratch:
            data, run = Path(scratch, "data"), Path(scratch, "run")
            books.write_datasets(data, datasets)
            command = [self.checkout / "bin" / "larkspur", "cluster"]
            try:
                up = [*command, "up", "--dir", run, "--data", data, "--rtt-ms", "0", "--policy", ANY_SCRIPT]
                up += ["--allow-masked-joins"] * any(name.startswith(books.AT_PARTNER) for name in datasets)
                _run(up)
                if aged := books.write_appended(later := Path(scratch, "later"), datasets):
                    # The sites keep these products, and go on from them after the append.
                    Cluster(run).run_all([(GRAM.format(name), {}) for name in aged], force={"gram": "centre"})
                    for site in sorted(later.iterdir()):
                        _run([*command, "publish", "--dir", run, "--append", site.name, site])
                yield Session(run, self.force, self.findings)
            finally:
                subprocess.run([*command, "down", "--dir", run], stdin=subprocess.DEVNULL, capture_output=True)


def _run(command: list) -> None:
    if (done := subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)).returncode:
        raise CommandFailed(done.stdout + done.stderr)


_connections: dict[Path, Api] = {}


@dataclass(frozen=True)
class Session:
    """A running cluster. It can be sent to other processes, each of which connects as an analyst of its own."""

    folder: Path
    force: dict[str, str]
    findings: Path

    def verdict(self, script: str, reference: Reference | None = None) -> Verdict:
        if self.folder not in _connections:
            _connections[self.folder] = Cluster(self.folder).analyst(multiprocessing.current_process().pid)
        force = dict(re.findall(r"^# force (\w+)=(\w+)", script, re.MULTILINE)) | self.force
        prints = printing.MARK in script
        sent = printing.printing(script) if prints else script
        outcome = _connections[self.folder].run(sent, {}, timeout=JOB_SECONDS, force=force)
        route = self._route(outcome)
        judged = printing.judge_printed if prints else judge_proven if route == AHEAD else judge
        verdict = judged(reference or Reference(script), outcome)
        return replace(verdict, route=", ".join(filter(None, [route, verdict.route])))

    def _route(self, outcome: Outcome) -> str:
        if outcome.completed and outcome.stats.get("predicted_iterations"):
            return AHEAD
        logs = "".join(log.read_text() for log in self.folder.glob("nodes/coordinator-*/output.log"))
        told = re.search(rf"{outcome.job.get('id')}#\d+ (step\w+ its loop [^(\n]*)", logs)
        return re.sub(r"line \d+", "a line", told[1]) if told else ""

    def trial(self, name: str, script: str, verdict: Verdict) -> "Trial":
        """A finding goes to disk at once, and takes the place of no other: it may never come again."""
        if verdict.kind not in FINDINGS:
            return Trial(name, script, verdict)
        forced = "".join(f" --force {choice}={value}" for choice, value in self.force.items())
        detail = "".join(f"# {line}\n" for line in verdict.detail.splitlines())
        digest = hashlib.sha256(f"{detail}{forced}{script}".encode()).hexdigest()[:8]
        file = self.findings / f"{verdict.kind.name.lower()}-{name}-{digest}.dml"
        self.findings.mkdir(parents=True, exist_ok=True)
        file.write_text(f"{detail}# python3 -m verification.differential replay {file}{forced}\n{script}")
        return Trial(name, script, verdict, file)

    def shrunk(self, script: str, verdict: Verdict) -> str:
        plan = "".join(re.findall(rf"^# force .*\n|^{printing.MARK}", script, re.MULTILINE))

        def still_fails(candidate: str) -> bool:
            reference = Reference(candidate)
            if not reference.double:
                return False
            again = self.verdict(plan + candidate, reference)
            same_error = verdict.kind == Kind.WRONG or again.detail[:30] == verdict.detail[:30]
            return again.kind == verdict.kind and again.stable >= verdict.stable and same_error

        return plan + shrink(script, still_fails)


@dataclass(frozen=True)
class Trial:
    name: str
    script: str
    verdict: Verdict
    file: Path | None = None  # of a finding


def script_of(family: str, seed: int) -> str:
    random = Random(f"plan {seed}")
    plan = f"# force {random.choice(PLANS)}\n" if random.random() < FORCED_SHARE else ""
    plan = "# force loops=predict\n" if family in DESCENTS else plan
    return plan + FAMILIES[family][0](seed, book_of(family, seed))


def book_of(family: str, seed: int) -> books.Book:
    return books.book(seed // FAMILIES[family][1] + FIRST_BOOKS.get(family, 0))


def trials(engine: Engine, family: str, seeds: range, shrinks=0) -> Iterator[Trial]:
    """In the order in which they end. On each cluster, up to `shrinks` findings of each kind are shrunk."""
    per_book = FAMILIES[family][1]
    for at in range(0, len(seeds), per_book * BOOKS_PER_CLUSTER):
        part = seeds[at : at + per_book * BOOKS_PER_CLUSTER]
        used = {book_of(family, seed) for seed in part}
        tables = ["codes", "labels", *books.FEATURES, *[books.TEXT] * (family == "portfolios")]
        tables += books.MIXED if family in ("scripts", "portfolios", "joins", "designs", *DESCENTS) else ()
        tables += [books.AT_PARTNER + table for table in tables if family == "joins"]
        tables = ["codes", "labels", books.POSTINGS, books.RATES] if family == "ledgers" else tables
        with engine.serving({book.dataset(table) for book in used for table in tables}) as session:
            with multiprocessing.get_context("fork").Pool(
                engine.at_once, signal.signal, (signal.SIGTERM, signal.SIG_DFL)
            ) as pool:
                found, shrinking = Counter(), []
                for trial in pool.imap_unordered(_try, [(session, family, seed, engine.prints) for seed in part]):
                    found[trial.verdict.kind] += 1
                    if trial.verdict.kind in FINDINGS and found[trial.verdict.kind] <= shrinks:
                        shrinking.append((session, trial))
                    else:
                        yield trial
                yield from pool.imap_unordered(_shrink, shrinking)


def _try(task: tuple[Session, str, int, bool]) -> Trial:
    session, family, seed, prints = task
    script = printing.MARK * prints + script_of(family, seed)
    return session.trial(f"{family}-{seed}", script, session.verdict(script))


def _shrink(task: tuple[Session, Trial]) -> Trial:
    session, trial = task
    shorter = session.shrunk(trial.script, trial.verdict)
    verdict = session.verdict(shorter)
    # A plan can depend on what other jobs have asked. The first verdict stands, whether or not it comes again.
    if verdict.kind != trial.verdict.kind:
        return trial
    return session.trial(f"{trial.name}-shrunk", shorter, Verdict(verdict.kind, trial.verdict.stable, verdict.detail))


class Tally:
    def __init__(self):
        self.kinds, self.routes, self.stable = Counter(), Counter(), 0

    def add(self, verdict: Verdict) -> None:
        self.kinds[verdict.kind] += 1
        self.routes[verdict.route] += 1
        self.stable += verdict.stable

    @property
    def returned(self) -> int:
        return sum(self.kinds[kind] for kind in (Kind.RIGHT, Kind.EXACT, Kind.WRONG))

    @property
    def needless_share(self) -> float:
        """Of the scripts that have a stable reference and pass the gate."""
        return self.kinds[Kind.NEEDLESS] / max(self.stable, 1)

    def __str__(self) -> str:
        total = self.kinds.total()
        return "\n".join(
            [
                *(f"{self.kinds[kind]:>8}  {kind.value}" for kind in Kind),
                *(f"{count:>8}  {route}" for route, count in self.routes.most_common() if route),
                f"{total} run, {self.returned} returned ({self.returned / max(total, 1):.1%}), "
                f"{self.kinds[Kind.WRONG]} wrong, {self.kinds[Kind.BROKEN]} broken; "
                f"{self.kinds[Kind.NEEDLESS]} of {self.stable} stable ones refused ({self.needless_share:.2%})",
            ]
        )
