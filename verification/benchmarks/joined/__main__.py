"""Fits joined models on a fresh cluster whose sites opt in, and times each against the wire time of its masked bytes."""

import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from ..burst.burst import run_burst
from ..burst.figures import percentile
from ..burst.mixes import mix
from ...harness.cluster import Cluster, eventually, running_cluster
from ...harness.data import LoanData
from ...harness.error import TOLERANCE, worst_error
from ...harness.measurement import loans_and_scratch, measurement_parser
from ...tests.joined.scripts import PCA, cg

PARTNERS = ("bureau", "telco", "payroll")
LINK_BYTES_PER_SECOND = 125e6
CHUNK_ROWS = 50_000


class Pooled:
    """The moments of all the columns side by side, so that the joined matrix never has to fit in memory."""

    def __init__(self, data: LoanData, columns: int):
        parts = [data["loans"][:, :columns], *(data[name] for name in PARTNERS), data["margins"]]
        self.rows, self.columns, self.products, self.sums = len(parts[0]), columns, 0, 0
        for first in range(0, self.rows, CHUNK_ROWS):
            chunk = np.hstack([part[first : first + CHUNK_ROWS] for part in parts])
            self.products, self.sums = self.products + chunk.T @ chunk, self.sums + chunk.sum(axis=0)

    def ridge(self, partners: int, reg: float) -> dict:
        d = self.columns + 40 * partners
        return {"beta": np.linalg.solve(self.products[:d, :d] + reg * np.eye(d), self.products[:d, -1])}

    def pca(self, partners: int) -> dict:
        d = self.columns + 40 * partners
        centred = self.products[:d, :d] - np.outer(self.sums[:d], self.sums[:d]) / self.rows
        values, vectors = np.linalg.eigh(centred / (self.rows - 1))
        return {"components": vectors[:, :-3:-1], "variances": values[:-3:-1]}


def joined(first: int, last: int, partners: int) -> str:
    parts = [f"X[, {first}:{last}]", *(f'read("{name}")' for name in PARTNERS[:partners])]
    return f'X = read("loans"); y = read("margins"); A = {"cbind" * bool(partners)}({", ".join(parts)})'


def busiest_link(cluster: Cluster, job: str) -> int:
    """The job's masked bytes, in the direction of the link that carried most."""
    carried = Counter()
    for site in cluster.sites:
        for line in cluster.boundary_log(site):
            if line["kind"] == "masked" and line["job"] == job:
                carried.update({("from", site): line["bytes"], ("to", line["to"]): line["bytes"]})
    return max(carried.values(), default=0)


def fit_models(cluster: Cluster, pooled: Pooled) -> bool:
    reg = pooled.rows / 100
    models = [("CG", 1, reg), ("CG", 1, 2 * reg), ("PCA", 1, 0), ("CG", 0, reg), ("CG", 0, 2 * reg), ("PCA", 0, 0)]
    models += [("PCA", 3, 0), ("CG", 3, reg), ("CG", 3, 2 * reg), ("PCA", 3, 0)]
    print(f"{'model':<6}{'partners':>9}{'seconds':>9}{'trips':>6}{'masked MB':>11}{'over wire':>10}{'error':>9}")
    sound = True
    for kind, partners, penalty in models:
        script = joined(1, pooled.columns, partners) + (cg() if kind == "CG" else PCA)
        outcome = cluster.run(script, {"reg": penalty}, timeout=3600)
        if not outcome.completed:
            print(f"{kind:<6}{partners:>9}  failed: {outcome.error}")
            sound = False
            continue
        error = worst_error(outcome.outputs, pooled.ridge(partners, penalty) if kind == "CG" else pooled.pca(partners))
        sound &= report(kind, partners, cluster, outcome, error)
    return sound


def count_in_secret(cluster: Cluster, data: LoanData) -> bool:
    """The lenders' codes and rare categories against flags of a partner's, which no site can certify by itself."""
    script = 'X = read("loans"); Z = read("bureau"); write(t(X[, 361:400]) %*% (Z > 0), "s")'
    outcome = cluster.run(script, {}, timeout=3600)
    if not outcome.completed:
        print(f"sparse columns failed: {outcome.error}")
        return False
    error = worst_error(outcome.outputs, {"s": data["loans"][:, 360:].T @ (data["bureau"] > 0)})
    return report("sparse", 1, cluster, outcome, error)


def report(kind: str, partners: int, cluster: Cluster, outcome, error: float) -> bool:
    carried = busiest_link(cluster, outcome.job["id"])
    ratio = f"{outcome.seconds * LINK_BYTES_PER_SECOND / carried:.2f}" if carried else "-"
    print(
        f"{kind:<6}{partners:>9}{outcome.seconds:>9.2f}{outcome.stats['round_trips']:>6}"
        f"{carried / 1e6:>11.0f}{ratio:>10}{error:>9.1e}",
        flush=True,
    )
    return error <= TOLERANCE


def disturb_burst(cluster: Cluster, columns: int, jobs: int, iterations: int) -> bool:
    """The same burst alone and during a build. A short one first builds its tables for both."""

    def timed(label: str, length=iterations) -> bool:
        outcomes = run_burst(cluster, mix("burst", 1, jobs, length), None, 3600).outcomes
        waits = [outcome.seconds for outcome in outcomes]
        print(f"{label:<16} median {percentile(waits, 0.5):.1f} s, p99 {percentile(waits, 0.99):.1f} s", flush=True)
        return all(outcome.completed for outcome in outcomes)

    def received() -> int:
        return cluster.links()["partner-1"]["received"]

    sound = timed("warming up", 10) & timed("alone")
    before = received()
    with ThreadPoolExecutor(1) as analyst:
        build = analyst.submit(cluster.run, joined(2, columns, 1) + PCA, {}, timeout=3600)
        eventually(lambda: received() > before + 10e6, 600, "masked rows")
        sound &= timed("during a build")
        print(f"the build was {'over' if build.done() else 'still under way'} when the burst ended")
        print(f"the joined job took {build.result().seconds:.1f} s")
    return sound & build.result().completed


def main() -> int:
    parser = measurement_parser("joined", __doc__)
    parser.add_argument("--columns", type=int, default=360, help="of the lenders' 400")
    parser.add_argument("--jobs", type=int, default=200, help="in the burst; 0 leaves it out")
    parser.add_argument("--iterations", type=int, default=300, help="of each logistic job in the burst")
    options = parser.parse_args()
    with loans_and_scratch(options) as (data, scratch):
        pooled = Pooled(data, options.columns)
        with running_cluster(scratch / "run", data.sites, allow_masked_joins=True) as cluster:
            sound = fit_models(cluster, pooled) & count_in_secret(cluster, data)
            if options.jobs:
                sound &= disturb_burst(cluster, options.columns, options.jobs, options.iterations)
            violations = cluster.failed_audits()
    print(f"boundary violations: {len(violations)}")
    return 0 if sound and not violations else 1


if __name__ == "__main__":
    sys.exit(main())
