"""Each claim runs its jobs, and yields the figures that decide it."""

import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from ...harness.api import Outcome
from ...harness.cluster import Cluster
from ...harness.command import example
from ...harness.data import LoanData
from ...harness.error import TOLERANCE, worst_error
from ...tests import references
from ...tests.example_answers import EXAMPLES, LOGISTIC, PCA, RIDGE, dense

RARE_CATEGORIES = {"first": 301, "last": 400}
ITERATIONS = 60
STEPPED = {"loops": "step"}  # where runs are compared, since how a loop is best run depends on the rows

# Each row's memory is not linear in X, so no rewrite can do without it.
CARRIED = f"""
X = read("loans"); X = X[, 1:360]; memory = read("margins")
w = matrix(0.01, rows = 360, cols = 1)
for (i in 1:{ITERATIONS}) {{
  memory = 0.9 * memory + tanh(X %*% w - memory)
  w = 0.95 * w - 0.002 * (t(X) %*% memory) / nrow(X)
}}
write(w, "w")
"""

# Columns that no other claim uses, so that their X'X is in no cache.
FRESH = {"first": 11, "last": 345}
TRAFFIC = {
    "logistic descent": (example("logistic-descent"), LOGISTIC | {"iterations": ITERATIONS}),
    "carried vector": (CARRIED, {}),
    "plain CG": (example("ridge-cg"), RIDGE | FRESH),
}

BAD_SCRIPTS = {
    "syntax": ("s = sum(X) +* 2", {}, "SCRIPT_ERROR"),
    "shapes": ("s = X %*% matrix(1, rows = 5, cols = 1)", {}, "SCRIPT_ERROR"),
    "a bad argument": ("s = colSums(X[, 1:$k])", {"k": "three"}, "SCRIPT_ERROR"),
    "a single row": ("s = X[7, ]", {}, "ROW_DATA_RELEASE"),
    "a node's file": ('s = sum(read("/etc/passwd"))', {}, "SCRIPT_ERROR"),
    "an endless loop": ("s = 0; while (TRUE) { s = s + 1 }", {}, "LIMIT_EXCEEDED"),
}


@dataclass(frozen=True)
class Figure:
    claim: str
    seen: str
    holds: bool


def bytes_sent(cluster: Cluster) -> dict[str, int]:
    """Counted on the links. The cluster must be new, so that it is as cold as the one that it is compared with."""
    return {name: _counting_bytes(cluster, *job)[1] for name, job in TRAFFIC.items()}


def traffic(few: dict[str, int], many: dict[str, int]) -> Iterator[Figure]:
    for name in TRAFFIC:
        ratio = many[name] / few[name]
        seen = f"{few[name]:,} bytes, then {many[name]:,}: {ratio:.3f} times"
        yield Figure(f"{name}: tripled rows send within 10%", seen, abs(ratio - 1) <= 0.1)


def round_trips(cluster: Cluster) -> Iterator[Figure]:
    short, long = (_trips(cluster, "logistic-descent", LOGISTIC | {"iterations": n}, force=STEPPED) for n in (10, 50))
    seen = f"{short} for 10 iterations, {long} for 50"
    yield Figure("a stepped descent takes a round trip an iteration", seen, long - short <= 40)
    trips = _trips(cluster, "logistic-descent", LOGISTIC | {"iterations": 300})
    yield Figure("a descent of 300 iterations takes at most 15 round trips", str(trips), trips <= 15)
    for name, args in (("ridge-cg", RIDGE | {"first": 2, "last": 350}), ("pca", PCA | {"first": 1, "last": 355})):
        trips = _trips(cluster, name, args)
        yield Figure(f"{name} takes at most 6 round trips", str(trips), trips <= 6)


def estimates(cluster: Cluster, book: LoanData) -> Iterator[Figure]:
    """For stepped loops whose length is written out."""
    for name in ("logistic descent", "carried vector"):
        with cluster.analyst() as api:
            said = api.explain(*TRAFFIC[name], force=STEPPED).body["estimate"]
        outcome, passes = _counting_passes(cluster, *TRAFFIC[name])
        did = outcome.stats | {"passes": round(passes)}
        margins = {"round_trips": 0.05, "passes": 0.05, "bytes_from_sites": 0.3, "bytes_to_sites": 0.3}
        seen = "; ".join(f"{figure.replace('_', ' ')} {said[figure]:,} for {did[figure]:,}" for figure in margins)
        holds = all(abs(said[figure] / did[figure] - 1) <= margin for figure, margin in margins.items())
        yield Figure(f"{name}: explain foretells the run", seen, holds)


def models(cluster: Cluster, book: LoanData) -> Iterator[Figure]:
    for name, (args, answer) in EXAMPLES.items():
        yield _against_numpy(name, cluster.run(example(name), args), answer(book))


def rare_categories(cluster: Cluster, book: LoanData) -> Iterator[Figure]:
    rows = len(book["loans"])
    outcome, passes = _counting_passes(cluster, example("ridge-cg"), RIDGE | RARE_CATEGORIES | {"reg": rows})
    beta = references.ridge(book["loans"][:, 300:], book["margins"], rows)
    yield _against_numpy("CG with rare categories", outcome, {"beta": beta})

    trips = outcome.stats["round_trips"]
    yield Figure("its X'X stays at the sites", f"{trips} round trips, {passes:.1f} passes", passes <= 5 < 10 < trips)
    code = cluster.run(example("pca"), PCA | RARE_CATEGORIES).code
    yield Figure("PCA with rare categories is refused", str(code), code == "TOO_FEW_ROWS")


def carried_vector(cluster: Cluster, book: LoanData) -> Iterator[Figure]:
    outcome, sent = _counting_bytes(cluster, CARRIED, {})
    x, memory, w = dense(book), book["margins"], np.full((360, 1), 0.01)
    for _ in range(ITERATIONS):
        memory = 0.9 * memory + np.tanh(x @ w - memory)
        w = 0.95 * w - 0.002 * x.T @ memory / len(x)
    yield _against_numpy("a carried vector", outcome, {"w": w})

    lines = [line for site in cluster.sites for line in cluster.boundary_log(site)]
    cells = max(line.get("cells") or 0 for line in lines if line.get("job") == outcome.job["id"])
    seen = f"the largest release has {cells} cells; {sent // ITERATIONS:,} bytes an iteration, of its {memory.nbytes:,}"
    yield Figure("it stays at the sites", seen, cells <= len(w))


def errors(cluster: Cluster) -> Iterator[Figure]:
    for name, (line, args, code) in BAD_SCRIPTS.items():
        error = cluster.run(f'X = read("loans")\n{line}; write(s, "s")\n', args).error
        seen = f"{error.get('code')} at line {error.get('line')}: {error.get('message')}"
        yield Figure(f"{name} is named", seen, error.get("code") == code and error.get("line") == 2)

    def versions() -> dict:
        return _completed(cluster.run('write(sum(read("margins")), "s")', {})).job["versions"]

    before = versions()
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "margins.csv").write_text("key,margin\n1,0.5\n2,high\n")
        refusal = cluster.command("publish", "lender-14", folder, check=False)
    said = " ".join((refusal.stdout + refusal.stderr).split())
    named = refusal.returncode != 0 and "margins.csv" in said and "margin" in said.replace("margins.csv", "")
    yield Figure("a bad file is named, and nothing is published", said, named and versions() == before)


def _against_numpy(name: str, outcome: Outcome, answer: dict) -> Figure:
    claim = f"{name} matches NumPy"
    if not outcome.completed:
        return Figure(claim, f"{outcome.code}: {outcome.error.get('message')}", False)
    error = worst_error(outcome.outputs, answer)
    seen = f"{error:.1e}, in {outcome.stats['round_trips']} round trips and {outcome.seconds:.1f} s"
    return Figure(claim, seen, error <= TOLERANCE)


def _trips(cluster: Cluster, name: str, args: dict, **options) -> int:
    return _completed(cluster.run(example(name), args, **options)).stats["round_trips"]


def _counting_bytes(cluster: Cluster, script: str, args: dict) -> tuple[Outcome, int]:
    def sent() -> int:
        return sum(link["sent"] for link in cluster.links().values())

    before = sent()
    outcome = _completed(cluster.run(script, args, force=STEPPED))
    return outcome, sent() - before


def _counting_passes(cluster: Cluster, script: str, args: dict) -> tuple[Outcome, float]:
    """Over the largest lender."""
    before = cluster.metric("lender-01", "larkspur_site_passes_total")
    outcome = cluster.run(script, args, force=STEPPED)
    return outcome, cluster.metric("lender-01", "larkspur_site_passes_total") - before


def _completed(outcome: Outcome) -> Outcome:
    assert outcome.completed, outcome.job
    return outcome
