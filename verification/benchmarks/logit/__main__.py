"""Fits logits on the lenders' and the bureau's columns under the library, checks them, and times each against its bytes."""

import argparse
import json
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from scipy.special import expit

from ...harness.cluster import Cluster, running_cluster
from ...harness.command import ROOT
from ...harness.data import LoanData
from ...harness.error import TOLERANCE
from ...harness.measurement import measurement_parser

sys.path.insert(0, str(ROOT / "python"))
import larkspur  # noqa: E402

POLICY = {"threshold": 50, "scripts": ["library"]} | dict.fromkeys(["analysts", "datasets", "masked_joins_with", "dealers"], ["*"])
LINK_BYTES_PER_SECOND = 125e6
CHUNK_ROWS = 50_000
SECONDS_BETWEEN_SHORT_JOBS = 1


def parse_options() -> argparse.Namespace:
    parser = measurement_parser("logit", __doc__)
    parser.prog = "larkspur bench logit"
    add = parser.add_argument
    add("--book", choices=("dense", "tape"), default="dense", help="the tape's amounts are clipped at 1%%")
    add("--columns", nargs="+", default=["21+10", "361+40"], metavar="LENDERS+BUREAU", help="a fit for each")
    add("--dealers", type=int, default=4)
    return parser.parse_args()


def error_of(model: Any, data: LoanData, names: dict[str, list[str]]) -> float:
    """The pooled optimum is a Newton step away. This is that step's share of the coefficients, or the standard errors' error."""
    found = model.summary()
    beta = found.coefficient.to_numpy()
    gradient, hessian = np.zeros(len(beta)), np.zeros((len(beta), len(beta)))
    for first in range(0, len(data["defaults"]), CHUNK_ROWS):
        rows = slice(first, first + CHUNK_ROWS)
        parts = [pd.DataFrame(data[dataset][rows, : len(own)], columns=own) for dataset, own in names.items()]
        design = model.preprocess(pd.concat(parts, axis=1)).to_numpy()
        design = np.column_stack([design, np.ones(len(design))])
        p = expit(design @ beta)
        gradient += design.T @ (p - data["defaults"][rows, 0])
        hessian += design.T @ (design * (p * (1 - p))[:, None])
    spreads = np.nan_to_num(found.std_error.to_numpy() / np.sqrt(np.diag(np.linalg.inv(hessian))) - 1)
    return float(max(np.linalg.norm(np.linalg.solve(hessian, gradient)) / np.linalg.norm(beta), abs(spreads).max()))


def seconds_of_short_jobs(client: Any) -> float:
    """One at the lenders and one at the bureau."""
    started = time.monotonic()
    for dataset in ("defaults", "bureau"):
        client.count(dataset)
    return time.monotonic() - started


def measure(cluster: Cluster, data: LoanData, shape: str, book: str) -> bool:
    client, other = larkspur.connect(cluster.folder), larkspur.connect(cluster.folder, analyst="analyst-002")
    own, theirs = map(int, shape.split("+"))
    datasets = client.datasets()
    names = {"loans": [*datasets["loans"].schema][:own], "bureau": [f"bureau.{name}" for name in datasets["bureau"].schema][:theirs]}
    model = larkspur.LogisticRegression(penalty=None, client=client, winsorize=0.01 if book == "tape" else 0)
    alone, beside = [seconds_of_short_jobs(other) for _ in range(5)], []
    before = cluster.links()

    def fit() -> float:
        started = time.monotonic()
        model.fit("loans", "defaults", names["loans"] + names["bureau"])
        return time.monotonic() - started

    with ThreadPoolExecutor(1) as analyst:
        fitting = analyst.submit(fit)
        while not fitting.done():
            beside.append(seconds_of_short_jobs(other))
            time.sleep(SECONDS_BETWEEN_SHORT_JOBS)
    if isinstance(refusal := fitting.exception(), larkspur.errors.LarkspurError):
        print(f"{shape}: {refusal}")
        return False
    carried = {node: max(line[way] - before[node][way] for way in line) for node, line in cluster.links().items()}
    busiest = max(carried, key=carried.__getitem__)
    seconds, wire, error = fitting.result(), carried[busiest] / LINK_BYTES_PER_SECOND, error_of(model, data, names)
    stats = model.result_.stats
    print(
        f"{shape}: {seconds:.1f} s, which is {seconds / wire:.2f} times the {wire:.1f} s of {carried[busiest] / 1e6:.0f} MB at {busiest}\n"
        f"  {np.sum(model.n_iter_)} passes, {'no ' * int(np.isnan(model.intercept_stderr_).all())}standard errors, error {error:.1e}\n"
        f"  the coordinator received {stats['bytes_from_sites'] / 1e6:.2f} MB for the fit, and sent {stats['bytes_to_sites'] / 1e6:.2f} MB\n"
        f"  two short jobs took {np.median(alone):.2f} s alone, and beside it {np.median(beside):.2f} s, at worst {max(beside):.2f} s",
        flush=True,
    )
    return error <= TOLERANCE


def main() -> int:
    options = parse_options()
    with tempfile.TemporaryDirectory(prefix="larkspur-") as scratch:
        data = LoanData.generate(options.data or Path(scratch, "data"), options.rows, options.seed, book=options.book)
        policy = Path(scratch, "policy.json")
        policy.write_text(json.dumps(POLICY))
        with running_cluster(Path(scratch, "run"), data.sites, policy=policy, dealers=options.dealers) as cluster:
            sound = [measure(cluster, data, shape, options.book) for shape in options.columns]
            violations = cluster.failed_audits()
    print(f"boundary violations: {len(violations)}")
    return 0 if all(sound) and not violations else 1


if __name__ == "__main__":
    sys.exit(main())
