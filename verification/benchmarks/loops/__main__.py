"""What it costs to try prediction on loops that resist it. Exits 1 if an answer differs or the target is missed.

Each script runs alone, as the planner chooses and with `loops=step`, in turn. The first may take 1.25 times as long.
"""

import statistics
import sys

from ...harness.api import Outcome
from ...harness.cluster import Cluster, running_cluster
from ...harness.error import TOLERANCE, worst_error
from ...harness.measurement import loans_and_scratch, measurement_parser

MOST_SLOWDOWN = 1.25
OPENING = """
loans = read("loans"); y = read("defaults"); margin = read("margins"); n = nrow(y)
X = cbind(loans[, $first:350], matrix(1, n, 1))
"""
# What a script does first, and what it does in each iteration.
LOOPS = {
    "a kink": ("s = 2 * y - 1", "w = w + 0.005 * t(X) %*% (s * max(1 - s * (X %*% w), 0)) / n"),
    "not monotone": ("", "p = sigmoid(X %*% w); w = w - 0.2 * t(X) %*% ((p - y) * p * (1 - p)) / n"),
    "steps beyond the bound": ("", "w = w - min(0.05 + i / 500, 0.2) * t(X) %*% (sigmoid(X %*% w) - y) / n"),
    "outliers": (
        "X = X * (1 + ((X[, 9] - mean(X[, 9])) / sd(X[, 9]))^2)",
        "w = w - 0.02 * t(X) %*% (sigmoid(X %*% w) - y) / n",
    ),
    "a sharp link": ("", "w = w - 0.002 * t(X) %*% tanh(4 * (X %*% w - margin)) / n"),
    "the loss steers": (
        "",
        "z = X %*% w; w = w - 0.1 * mean(log(1 + exp(z)) - y * z) * t(X) %*% (sigmoid(z) - y) / n",
    ),
}


def run(cluster: Cluster, name: str, args: dict, force: dict) -> Outcome:
    before, step = LOOPS[name]
    script = f'{OPENING}{before}\nw = matrix(0, ncol(X), 1)\nfor (i in 1:$iterations) {{ {step} }}\nwrite(w, "w")\n'
    outcome = cluster.run(script, args, force=force)
    if not outcome.completed:
        sys.exit(f"{name} failed: {outcome.error}")
    return outcome


def compare(cluster: Cluster, name: str, iterations: int, repeats: int) -> bool:
    ratios, agree = [], True
    for repeat in range(repeats):
        args = {"first": 1 + repeat, "iterations": iterations}
        chosen, stepped = (run(cluster, name, args, force) for force in ({}, {"loops": "step"}))
        ratios.append(chosen.seconds / stepped.seconds)
        agree &= worst_error(chosen.outputs, stepped.outputs) <= TOLERANCE
    figures = (chosen.stats[figure] for figure in ("prediction_passes", "prediction_evaluations", "predicted_iterations"))
    print(
        f"{name}: {', '.join(f'{ratio:.2f}' for ratio in ratios)} times the {stepped.seconds:.1f} s of stepping;",
        "{} passes and {} evaluations predicted {} iterations".format(*figures) + ("" if agree else "; THE ANSWERS DIFFER"),
        flush=True,
    )
    return agree and statistics.median(ratios) <= MOST_SLOWDOWN


def main() -> int:
    parser = measurement_parser("loops", __doc__)
    parser.add_argument("--iterations", type=int, default=300)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only", choices=LOOPS, nargs="+", default=LOOPS)
    options = parser.parse_args()
    with loans_and_scratch(options, pooled=False) as (data, scratch):
        with running_cluster(scratch / "run", data.sites) as cluster:
            held = [compare(cluster, name, options.iterations, options.repeats) for name in options.only]
    print(f"{sum(held)} of {len(held)} loops took at most {MOST_SLOWDOWN} times as long as stepping")
    return 0 if all(held) else 1


if __name__ == "__main__":
    sys.exit(main())
