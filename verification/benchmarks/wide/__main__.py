"""Times jobs on a wide dataset beside what `explain` says. Exits 1 if an answer is wrong, or a time is off twofold."""

import argparse
import sys
import tempfile
from pathlib import Path

import numpy as np

from ...harness.cluster import running_cluster
from ...harness.data import write_split
from ...harness.error import TOLERANCE, worst_error
from ..burst.usage import Usage

HEAD = "X = read($X)\nn = nrow(X)\n"
SCRIPTS = {
    "pca": """X = X - colMeans(X)
[values, vectors] = eigen(t(X) %*% X / (n - 1))
b = rev(values)[1:5, ]
""",
    "solve": "b = solve(t(X) %*% X + n * diag(matrix(1, ncol(X), 1)), t(X) %*% read($Y))\n",
    "cg": """b = matrix(0, ncol(X), 1)
r = t(X) %*% read($Y); p = r; rr = sum(r * r); target = rr * 1e-26; i = 0
while (i < 100 & rr > target) {
  q = t(X) %*% (X %*% p) + n * p
  a = rr / sum(p * q); b = b + a * p; r = r - a * q
  old = rr; rr = sum(r * r); p = r + (rr / old) * p; i = i + 1
}
""",
    "descent": """y = read($Y); b = matrix(0, ncol(X), 1)
for (i in 1:100) b = b - 0.01 * t(X) %*% (1 / (1 + exp(-X %*% b)) - y) / n
""",
}


def pooled_answer(kind: str, X: np.ndarray, y: np.ndarray) -> np.ndarray:
    if kind == "pca":
        return np.linalg.eigvalsh(np.cov(X.T))[::-1][:5, None]
    if kind != "descent":
        return np.linalg.solve(X.T @ X + len(X) * np.eye(X.shape[1]), X.T @ y)
    b = np.zeros((X.shape[1], 1))
    for _ in range(100):
        b -= 0.01 * X.T @ (1 / (1 + np.exp(-X @ b)) - y) / len(X)
    return b


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--columns", type=int, default=2000)
    parser.add_argument("--sites", type=int, default=4)
    parser.add_argument("--rows", type=int, default=3000, help="of each site")
    parser.add_argument("--only", nargs="+", choices=SCRIPTS, default=list(SCRIPTS))
    options = parser.parse_args()
    random, rows = np.random.default_rng(1), options.sites * options.rows
    factors = random.normal(size=(rows, 8))
    X = np.round(factors @ random.normal(0, 0.2, (8, options.columns)) + random.normal(size=(rows, options.columns)), 4)
    y = (factors[:, :1] + random.normal(size=(rows, 1)) > 0).astype(float)
    misled = False
    with tempfile.TemporaryDirectory(prefix="larkspur-wide-") as scratch:
        sizes = {f"lender-{site + 1:02}": options.rows for site in range(options.sites)}
        for dataset, values in {"loans": X, "defaults": y}.items():
            write_split(Path(scratch, "data"), dataset, values, sizes)
        with running_cluster(Path(scratch, "run"), Path(scratch, "data"), coordinators=1) as cluster:
            for kind in options.only:
                job = f"{HEAD}{SCRIPTS[kind]}write(b, $B)", {"X": "loans", "Y": "defaults", "B": "b"}
                with cluster.analyst() as api:
                    said, before = api.explain(*job).body["estimate"], Usage.before(cluster)
                    outcome = api.run(*job)
                cpu = (Usage.after(cluster) - before).cpu_by_group()
                error = worst_error(outcome.outputs, {"b": pooled_answer(kind, X, y)}) if outcome.completed else np.inf
                print(
                    f"{kind}: explain says {said['seconds']:.1f} s and {said['round_trips']} round trips;",
                    f"it took {outcome.seconds:.1f} s and {outcome.job['stats']['round_trips']}; error {error:.0e};",
                    f"CPU seconds: coordinator {cpu['coordinator']:.0f}, sites {cpu['lender']:.0f}; {outcome.job['seconds']}",
                    flush=True,
                )
                misled |= error > TOLERANCE or not 0.5 <= outcome.seconds / said["seconds"] <= 2
    return int(misled)


if __name__ == "__main__":
    sys.exit(main())
