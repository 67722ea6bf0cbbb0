"""python3 -m verification.faults [SCENARIO ...]"""

import os

# NumPy's threads spin while they wait, which would take the cores from the clusters. It reads this when it is loaded.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

import argparse
import sys
import time
import traceback
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import replace
from pathlib import Path

from ..harness.command import ROOT
from .book import Book
from .checks.findings import Findings
from .scenarios import PARTS, SCENARIOS, Scenario
from .sizes import SIZES
from .trial import Trial


def parse() -> argparse.Namespace:
    known = SCENARIOS | PARTS
    parser = argparse.ArgumentParser(
        prog="python3 -m verification.faults",
        description="Fails nodes under load, and checks what clients saw against each promise. Exits 1 on a violation.",
        epilog="scenarios:\n" + "\n".join(f"  {name:22}{scenario.play.__doc__}" for name, scenario in known.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("scenarios", nargs="*", default=list(SCENARIOS), metavar="SCENARIO", help="default: all")
    parser.add_argument("--size", choices=SIZES, default="full")
    parser.add_argument("--seed", type=int, default=1, help="of the data, the jobs and the random faults")
    parser.add_argument("--faults", type=int, default=100, help="how many the random scenario draws")
    parser.add_argument("--fault-seed", type=int, help="draws other faults for the same data and jobs")
    # Gains a check of a site on Spark under every fault. Off because it needs Spark and more processes. Turn it on
    # after changing the gateway or the workers. The gain was not measured. See journal/0410.
    parser.add_argument("--workers", type=int, default=0, help="gives the largest lender so many, in every scenario")
    # Gains a check of masked products under every fault. Off because sites do not opt in by default, and the builds
    # add load. Turn it on after changing masked exchange. The gain was not measured. See journal/0410.
    parser.add_argument("--allow-masked-joins", action="store_true", help="adds joined jobs to every scenario")
    parser.add_argument("--clusters", type=int, help="how many run side by side; default: what the machine allows")
    parser.add_argument("--dir", type=Path, default=ROOT / "target" / "promises", help="for the data and the records")
    parser.add_argument("--data", type=Path, help="where to keep the data instead, for later runs to share")
    options = parser.parse_args()
    if unknown := set(options.scenarios) - set(known):
        parser.error(f"no such scenario: {', '.join(sorted(unknown))}")
    return options


def scenario_of(name: str, options: argparse.Namespace) -> Scenario:
    scenario = (SCENARIOS | PARTS)[name]
    workers, masked_joins = max(scenario.workers, options.workers), scenario.masked_joins or options.allow_masked_joins
    return replace(scenario, workers=workers, masked_joins=masked_joins)


def verdict_of(trial: Trial) -> Findings:
    """A trial that breaks down fails, and takes no other's findings with it."""
    try:
        return trial.run()
    except Exception:
        traceback.print_exc()
        return Findings({"inconclusive": [traceback.format_exc(limit=0)]})


def main() -> int:
    options, started = parse(), time.monotonic()
    size, folder = SIZES[options.size], options.dir.resolve()
    book = Book.prepare(options.data or folder / "data", size, options.seed)
    draws = options.seed, options.faults, options.seed if options.fault_seed is None else options.fault_seed
    trials = [Trial(name, scenario_of(name, options), book, *draws, folder / name) for name in options.scenarios]
    failed = []
    with ProcessPoolExecutor(options.clusters or size.clusters_at_once) as clusters:
        running = {clusters.submit(verdict_of, trial): trial for trial in trials}
        for future in as_completed(running):
            trial, findings = running[future], future.result()
            failed += [trial.name] * bool(findings.violations)
            verdict = f"FAILED, see {trial.folder}" if findings.violations else "passed"
            print(f"{trial.name}: {verdict}", *findings.lines(), sep="\n  ", flush=True)
    minutes = (time.monotonic() - started) / 60
    print(
        f"{len(trials) - len(failed)} of {len(trials)} scenarios passed in {minutes:.1f} min, with seed {options.seed}"
    )
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
