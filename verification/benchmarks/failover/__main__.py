"""What the loss of a leader costs a long job. Exits 1 if an answer is wrong or a target is missed.

once      A stepped loop runs undisturbed, and again with its leader killed nine tenths of the way through. The second
          may take 1.3 times as long as the first.
repeated  64 such jobs run while the leader is killed every 15 s. All must end, in their first attempt or not.
"""

import argparse
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np

from ...harness.api import Outcome
from ...harness.cluster import Cluster, eventually, running_cluster
from ...harness.data import write_split
from ...harness.error import TOLERANCE, worst_error

MOST_SLOWDOWN = 1.3
PATIENCE_SECONDS = 900
# A poll that outlasts every leader is never answered, and the client would take the coordinators for dead.
POLL_SECONDS = 3
STEPPED = {"loops": "step"}
SCRIPTS = {
    "descent": """
        X = read("X"); y = read("y"); b = matrix(0, ncol(X), 1)
        for (i in 1:$iterations) { b = b - $rate * t(X) %*% (1 / (1 + exp(-X %*% b)) - y) / nrow(X) }
        write(b, "b")
    """,
    "carried": """
        X = read("X"); v = read("y"); b = matrix(0, ncol(X), 1)
        for (i in 1:$iterations) { b = b + $rate * t(X) %*% v / nrow(X); v = tanh(v - X %*% b / 50) }
        write(b, "b")
    """,
}


def pooled(kind: str, x: np.ndarray, y: np.ndarray, iterations: int, rate: float) -> dict[str, np.ndarray]:
    b, v = np.zeros((x.shape[1], 1)), y
    for _ in range(iterations):
        if kind == "descent":
            b = b - rate * (x.T @ (1 / (1 + np.exp(-(x @ b))) - y)) / len(x)
        else:
            b = b + rate * (x.T @ v) / len(x)
            v = np.tanh(v - x @ b / 50)
    return {"b": b}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m verification.benchmarks.failover",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("trial", choices=["once", "repeated"])
    parser.add_argument("--script", choices=SCRIPTS, default="descent")
    parser.add_argument("--iterations", type=int, default=300)
    parser.add_argument("--jobs", type=int, default=64)
    parser.add_argument("--every", type=float, default=15, help="seconds between kills")
    parser.add_argument("--sites", type=int, default=3)
    parser.add_argument("--rows", type=int, default=3000, help="at each site")
    parser.add_argument("--columns", type=int, default=400)
    parser.add_argument("--dir", type=Path, help="keep the cluster's folder there")
    return parser.parse_args()


class Trial:
    def __init__(self, cluster: Cluster, options: argparse.Namespace, x: np.ndarray, y: np.ndarray):
        self._cluster, self._options, self._x, self._y = cluster, options, x, y

    def once(self) -> bool:
        self._run(1, 0.01)  # so that neither timed run pays for compiling
        calm = self._run(1, 0.02)
        with ThreadPoolExecutor() as meanwhile:
            running = meanwhile.submit(self._run, 2, 0.021)
            with self._cluster.analyst(2) as api:
                (job,) = eventually(lambda: api.request("GET", "/v1/jobs").body["jobs"], 60, "the job")
                leader, due = self._cluster.leader(), 0.9 * self._options.iterations
                eventually(lambda: api.job(job["id"])["stats"]["round_trips"] >= due, PATIENCE_SECONDS, "its last tenth")
            self._cluster.kill(leader)
            struck = running.result()
        ratio = struck.seconds / calm.seconds
        for name, outcome in (("undisturbed", calm), ("leader killed", struck)):
            print(f"{name}: {outcome.seconds:.1f} s, attempt {outcome.job['attempt']}, {outcome.stats}")
        print(f"{ratio:.2f} times as long (target {MOST_SLOWDOWN})")
        return self._are_right({0.02: calm, 0.021: struck}) and ratio <= MOST_SLOWDOWN

    def repeated(self) -> bool:
        rates, kills, start = [0.02 + n / 10_000 for n in range(self._options.jobs)], 0, time.monotonic()
        with ThreadPoolExecutor(len(rates)) as analysts:
            runs = [analysts.submit(self._run, 1 + n, rate) for n, rate in enumerate(rates)]
            while wait(runs, timeout=start + (kills + 1) * self._options.every - time.monotonic()).not_done:
                leader = eventually(self._cluster.leader, 60, "a leader")
                self._cluster.kill(leader)
                kills += 1
                time.sleep(0.5)
                self._cluster.command("start", leader)
        outcomes = [run.result() for run in runs]
        first = sum(outcome.job.get("attempt") == 1 for outcome in outcomes)
        trips = [outcome.stats["round_trips"] for outcome in outcomes]
        print(f"{kills} leaders were killed in {time.monotonic() - start:.0f} s")
        print(f"{first} jobs kept their first attempt; they made {min(trips)} to {max(trips)} round trips")
        return self._are_right(dict(zip(rates, outcomes)))

    def _run(self, analyst: int, rate: float) -> Outcome:
        args = {"iterations": self._options.iterations, "rate": rate}
        with self._cluster.analyst(analyst) as api:
            return api.run(SCRIPTS[self._options.script], args, timeout=PATIENCE_SECONDS, poll=POLL_SECONDS, force=STEPPED)

    def _are_right(self, outcomes: dict[float, Outcome]) -> bool:
        errors = [
            worst_error(outcome.outputs, pooled(self._options.script, self._x, self._y, self._options.iterations, rate))
            for rate, outcome in outcomes.items()
            if outcome.completed
        ]
        print(f"{len(errors)} of {len(outcomes)} jobs completed; the worst is off by {max(errors, default=0):.1e}")
        return len(errors) == len(outcomes) and all(error <= TOLERANCE for error in errors)


def main() -> int:
    options, random = parse_options(), np.random.default_rng(1)
    x = random.normal(size=(options.sites * options.rows, options.columns))
    y = 1.0 * (x[:, :1] + random.logistic(size=(len(x), 1)) > 0)
    sizes = {f"lender-{n + 1:02d}": options.rows for n in range(options.sites)}
    with tempfile.TemporaryDirectory(prefix="larkspur-") as scratch:
        for name, values in (("X", x), ("y", y)):
            write_split(Path(scratch, "data"), name, values, sizes)
        with running_cluster(options.dir or Path(scratch, "run"), Path(scratch, "data"), coordinators=3) as cluster:
            trial = Trial(cluster, options, x, y)
            return 0 if (trial.once() if options.trial == "once" else trial.repeated()) else 1


if __name__ == "__main__":
    sys.exit(main())
