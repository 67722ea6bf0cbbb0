"""The promise checker against a running consortium, while its operator does the harm. See docs/scale.md."""

import argparse
import json
import pickle
import sys
import time
from contextlib import suppress
from pathlib import Path

from ...harness.command import larkspur
from ...faults.analysts import Analysts
from ...faults.book import Book
from ...faults.checks import boundary, ledger, memory, outages, results
from ...faults.checks.findings import Findings
from ...faults.record import Fault, Publication, Record, Skew
from ...faults.sizes import SIZES
from ...faults.stage import Stage
from ...faults.trial import settle
from ...faults.watch import ANONYMOUS, Watch
from .deployment import Deployment

SEED = 1
ANCHOR_GAP_SECONDS = 2
FEWEST_OPEN_JOBS = 15


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m verification.benchmarks.deployed.trial", description=__doc__)
    parser.add_argument("folder", type=Path, help="for the data, the record, and what the operator brings")
    parser.add_argument("--size", choices=SIZES, default="small")
    steps = parser.add_subparsers(required=True)
    steps.add_parser("prepare", help="write the sites' source files").set_defaults(
        step=lambda _, book: print(book.folder)
    )
    step = steps.add_parser("record", help="keep jobs coming until the folder has a file named stop")
    step.add_argument("cluster", type=Path, metavar="cluster.json")
    step.add_argument("--site-memory", type=int, default=64, metavar="MIB", help="each site's budget for rows")
    step.add_argument("--workers", type=int, default=0, help="of the largest lender")
    step.set_defaults(step=record_load)
    steps.add_parser("check", help="judge the record, given events.jsonl and logs/<site>").set_defaults(step=check)
    return parser.parse_args()


def record_load(options: argparse.Namespace, book: Book) -> int:
    deployment, record = Deployment(options.cluster), Record(book, options.site_memory * memory.MIB, options.workers)
    with deployment.analyst() as api:
        sites = api.request("GET", "/v1/sites").body["sites"]
    record.publications += [Publication(site["name"], 0, site["version"], 0, 0) for site in sites]
    analysts, watch = Analysts(deployment, record, SEED), Watch(deployment, record)
    stage = Stage(book, analysts, saboteur=None, operator=None, watch=None, seed=SEED, random_faults=0)
    stage.start_arrivals()
    long_jobs = []
    while not (options.folder / "stop").exists():
        if sum(not order.ending for order in long_jobs) < FEWEST_OPEN_JOBS:
            earlier = len(record.orders)
            stage.burst()
            long_jobs += record.orders[earlier:]
        with suppress(TimeoutError):
            _read_anchors(deployment, record)
        watch.read_gauges()
        time.sleep(ANCHOR_GAP_SECONDS)
    stage.await_fresh_results()
    analysts.finish(book.size.patience)
    settle(watch, deployment, analysts, record)
    (options.folder / "anchors.json").write_text(json.dumps(_read_anchors(deployment, record)))
    (options.folder / "record.pickle").write_bytes(pickle.dumps(record))
    return 0


def check(options: argparse.Namespace, book: Book) -> int:
    record, findings = pickle.loads((options.folder / "record.pickle").read_bytes()), Findings()
    events = [json.loads(line) for line in (options.folder / "events.jsonl").read_text().splitlines()]
    record.faults += [Fault(**event["fault"]) for event in events if "fault" in event]
    record.publications += [Publication(**event["publication"]) for event in events if "publication" in event]
    record.skews = tuple(Skew(**event["skew"]) for event in events if "skew" in event)
    for event in events:
        for node, most in event.get("anonymous_bytes", {}).items():
            record.highest[node, ANONYMOUS] = most
    record.logs = {site: options.folder / "logs" / site for site in book.size.sites}
    for site, log in record.logs.items():
        if (audit := larkspur("audit", log, "--anchor", options.folder / "anchors.json", check=False)).returncode:
            record.failed_audits[site] = audit.stderr + audit.stdout
    for promise in (ledger, results, outages, boundary, memory):
        promise.check(record, findings)
    print(*findings.lines(), sep="\n")
    return 1 if findings.violations else 0


def _read_anchors(deployment: Deployment, record: Record) -> dict:
    with deployment.analyst() as api:
        anchors = api.request("GET", "/v1/anchors").body
    for site, anchor in anchors.items():
        record.witnessed[site].add((anchor["seq"], anchor["hash"]))
    return anchors


if __name__ == "__main__":
    chosen = parse_options()
    sys.exit(chosen.step(chosen, Book.prepare(chosen.folder, SIZES[chosen.size], SEED)))
