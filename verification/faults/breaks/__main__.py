"""python3 -m verification.faults.breaks [BREAK ...]

A patch begins with what it breaks, the scenario to run, and the claim that the checker must find violated. One that
the seeded schedules must catch too also says what they must complain of.
"""

import argparse
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ...harness.command import ROOT
from ..book import Book
from ..sizes import SIZES

PATCHES = {file.stem: file for file in sorted(Path(__file__).parent.glob("*.patch"))}
SIZE, SEED = "small", 1


def broken_copy(patch: Path, folder: Path) -> Path:
    shutil.rmtree(folder, ignore_errors=True)
    listing = subprocess.run(
        ["git", "ls-files", "-zco", "--exclude-standard"], cwd=ROOT, capture_output=True, text=True
    )
    for name in filter(None, listing.stdout.split("\0")):
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(ROOT / name, folder / name, follow_symlinks=False)
    # A repository of its own, or Git would take the paths to be those of a checkout that holds this folder.
    subprocess.run(["git", "init", "--quiet"], cwd=folder, check=True)
    subprocess.run(["git", "apply", patch], cwd=folder, check=True)
    return folder


def fails_in_simulation(name: str, copy: Path, complaint: str) -> bool:
    tests = "mvn -B -pl cli -am test '-Dtest=SeededSchedulesTest#everyJob*' -Dsurefire.failIfNoSpecifiedTests=false"
    command = ["bash", "-c", f"source bin/jdk.sh; find_jdk; {tests}"]
    output = subprocess.run(command, cwd=copy, stdout=subprocess.PIPE, text=True).stdout
    seeds = set(re.findall(rf"seed (\d+): .*{re.escape(complaint)}", output))
    print(f"{name}: {'caught' if seeds else 'MISSED'} by the simulator, in {len(seeds)} seeds", flush=True)
    return bool(seeds)


def is_caught(name: str, folder: Path) -> bool:
    header = dict(re.findall(r"^(Scenario|Claim|Simulator): (.*)$", PATCHES[name].read_text(), re.MULTILINE))
    copy = broken_copy(PATCHES[name], folder / "breaks" / name)
    command = [sys.executable, "-m", "verification.faults", header["Scenario"], "--size", SIZE, "--seed", str(SEED)]
    run = subprocess.run([*command, "--data", folder / "data"], cwd=copy, stdout=subprocess.PIPE, text=True)
    caught = run.returncode == 1 and f"VIOLATED {header['Claim']} " in run.stdout
    evidence = re.findall(r"^  VIOLATED .*\n.*", run.stdout, re.MULTILINE) if caught else [run.stdout]
    print(f"{name}: {'caught' if caught else 'MISSED'} by {header['Scenario']}", *evidence, sep="\n", flush=True)
    if "Simulator" in header:
        caught &= fails_in_simulation(name, copy, header["Simulator"])
    if caught:
        shutil.rmtree(copy)
    return caught


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m verification.faults.breaks", description="Exits 1 on a miss.")
    parser.add_argument("breaks", nargs="*", default=list(PATCHES), metavar="BREAK", help=", ".join(PATCHES))
    parser.add_argument("--clusters", type=int, default=SIZES[SIZE].clusters_at_once)
    parser.add_argument("--dir", type=Path, default=ROOT / "target" / "promises")
    options = parser.parse_args()
    if unknown := set(options.breaks) - set(PATCHES):
        parser.error(f"no such break: {', '.join(sorted(unknown))}")
    folder = options.dir.resolve()
    Book.prepare(folder / "data", SIZES[SIZE], SEED)
    with ThreadPoolExecutor(options.clusters) as clusters:
        caught = list(clusters.map(lambda name: is_caught(name, folder), options.breaks))
    print(f"{sum(caught)} of {len(caught)} breaks were caught")
    return 0 if all(caught) else 1


if __name__ == "__main__":
    sys.exit(main())
