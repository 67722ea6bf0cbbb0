"""Compares a cluster with NumPy on random scripts. Exits 1 if a result is wrong or a job fails unexpectedly.

python3 -m verification.differential scripts --count 5000 --first 0
python3 -m verification.differential loops --count 500
python3 -m verification.differential descents --count 500
python3 -m verification.differential replay FILE...
"""

import argparse
import os
import signal
import sys
from pathlib import Path

# Before NumPy is loaded: the oracle runs in many processes, each on small matrices.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

from ..harness.command import ROOT
from . import books
from .campaign import FAMILIES, FINDINGS, FINDINGS_FOLDER, Engine, Tally, script_of, trials
from .verdict import Kind


def parsed_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=[*FAMILIES, "replay"])
    parser.add_argument("files", nargs="*", type=Path, help="the scripts to replay")
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--shard", default="0/1", metavar="I/N", help="run only part I of N, counted from 0")
    parser.add_argument("--checkout", type=Path, default=ROOT, help="whose engine is tested")
    parser.add_argument("--force", action="append", default=[], metavar="CHOICE=VALUE", help="as in a submission")
    parser.add_argument("--digits", action="store_true", help="the scripts print their results, and each digit is judged")
    parser.add_argument("--at-once", type=int, default=8, help="jobs")
    # Gains a shorter script for each finding. Off because each one takes many more jobs. Turn it on once a seed has
    # failed. The gain was not measured, and no journal entry covers it.
    parser.add_argument("--shrink", type=int, default=0, metavar="N", help="findings of each kind on each cluster")
    parser.add_argument("--findings", type=Path, default=FINDINGS_FOLDER, help="a folder")
    # Gains the text of a seed's script. Off because nothing is then checked. Turn it on to study a finding. The gain
    # was not measured, and no journal entry covers it.
    parser.add_argument("--print", action="store_true", help="print the scripts, and run nothing")
    return parser.parse_intermixed_args()


def replay(engine: Engine, files: list[Path], shrinks: bool) -> Tally:
    scripts, tally = {file: file.read_text() for file in files}, Tally()
    with engine.serving(books.datasets_of("".join(scripts.values()))) as session:
        for file, script in scripts.items():
            tally.add(verdict := session.verdict(script))
            print(f"{file}: {verdict.kind.name}: {verdict.detail}", flush=True)
            if shrinks and verdict.kind in FINDINGS:
                print(session.shrunk(script, verdict), flush=True)
    return tally


def search(engine: Engine, family: str, seeds: range, shrinks: int) -> Tally:
    tally = Tally()
    for trial in trials(engine, family, seeds, shrinks):
        tally.add(trial.verdict)
        if trial.file:
            print(f"{trial.file}: {trial.verdict.detail}", flush=True)
    return tally


def main() -> int:
    arguments = parsed_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that the cluster is taken down
    force = dict(each.split("=") for each in arguments.force)
    engine = Engine(arguments.checkout.resolve(), force, arguments.at_once, arguments.findings, arguments.digits)
    shard, shards = map(int, arguments.shard.split("/"))
    seeds = range(*(arguments.first + arguments.count * part // shards for part in (shard, shard + 1)))
    if arguments.print:
        print("\n".join(f"# seed {seed}\n{script_of(arguments.what, seed)}" for seed in seeds))
        return 0
    if arguments.what == "replay":
        tally = replay(engine, arguments.files, arguments.shrink > 0)
    else:
        tally = search(engine, arguments.what, seeds, arguments.shrink)
    print(tally)
    return int(tally.kinds[Kind.WRONG] + tally.kinds[Kind.BROKEN] > 0)


if __name__ == "__main__":
    sys.exit(main())
