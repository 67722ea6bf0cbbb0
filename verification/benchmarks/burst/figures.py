"""The figures that journal/0001 asks for."""

import math
from collections import Counter

from ...harness.api import Outcome
from ...harness.error import TOLERANCE, worst_error
from .burst import LARGEST_LENDER, Burst
from .jobs import KINDS, OTHER_FITS
from .mixes import Arrival
from .pooled import MOST_DISTURBANCE, VALID_SHARE, PooledBatch


def percentile(waits: list[float], share: float) -> float:
    """By nearest rank: of 200 waits, p99 is the third longest."""
    return sorted(waits)[math.ceil(share * len(waits)) - 1]


def of_jobs(arrivals: list[Arrival], outcomes: list[Outcome], answers: list[dict]) -> dict:
    """What the analysts saw: waits, failures and errors."""
    jobs = [
        {
            "kind": arrival.job.kind,
            "arrival": arrival.at,
            "wait": outcome.seconds if outcome.completed else math.inf,
            "error": worst_error(outcome.outputs, answer) if outcome.completed else None,
            "failure": None if outcome.completed else outcome.error or {"code": "STILL_" + outcome.job["state"]},
            "attempt": outcome.job.get("attempt"),
            "stats": outcome.job.get("stats"),
            "job": repr(arrival.job),
        }
        for arrival, outcome, answer in zip(arrivals, outcomes, answers, strict=True)
    ]
    errors = [job["error"] for job in jobs if job["error"] is not None]
    groups = {"all": KINDS + OTHER_FITS, **{kind: (kind,) for kind in KINDS + OTHER_FITS}, "cg+pca": ("cg", "pca")}
    waits = {name: [job["wait"] for job in jobs if job["kind"] in kinds] for name, kinds in groups.items()}
    return {
        "waits": {
            name: {
                "jobs": len(each),
                "median": percentile(each, 0.5),
                "p99": percentile(each, 0.99),
                "longest": max(each),
            }
            for name, each in waits.items()
            if each
        },
        "failures": dict(Counter(job["failure"]["code"] for job in jobs if job["failure"])),
        "wrong_answers": sum(error > TOLERANCE for error in errors),
        "worst_error": max(errors, default=math.nan),
        "jobs": jobs,
    }


def figures(arrivals: list[Arrival], burst: Burst, pooled: PooledBatch, violations: dict, rows: int) -> dict:
    seen, cpu = of_jobs(arrivals, burst.outcomes, pooled.answers), burst.usage.cpu_by_group()
    coordinators = [used for node, used in burst.usage.cpu.items() if node.startswith("coordinator")]
    return {
        "ratio": seen["waits"]["all"]["p99"] / pooled.seconds,
        "jobs_per_hour": sum(outcome.completed for outcome in burst.outcomes) / burst.seconds * 3600,
        "acceptance": burst.acceptance,
        "pooled": {name: value for name, value in vars(pooled).items() if name != "answers"} | {"valid": pooled.valid},
        "passes_over_largest_lender": burst.usage.passes[LARGEST_LENDER],
        "most_passes_of_a_job": burst.most_passes,
        "bytes_read": burst.usage.scanned.total(),
        "cpu_seconds": cpu,
        "lender_microseconds_a_row": 1e6 * cpu.get("lender", 0) / rows,
        "leader_cpu_seconds": max(coordinators, default=0),
        "wan_bytes": {way: burst.usage.wan[way] for way in ("sent", "received")},
        "kill": burst.kill and {"node": burst.kill.node, "at": burst.kill.at, "downtime": burst.kill.downtime},
        "boundary_violations": violations,
        "silent_sites": burst.silent_sites,
        "out_of_memory": burst.out_of_memory,
        "timeline": burst.timeline,
        "means": burst.means,
        **seen,
    }


def is_clean(result: dict) -> bool:
    return not troubles(result)


def troubled_jobs(result: dict) -> list[str]:
    """A line for each job that failed or is wrong."""
    lines = [f"failed: {job['failure']} {job['job']}" for job in result["jobs"] if job["failure"]]
    wrong = [job for job in result["jobs"] if (job["error"] or 0) > TOLERANCE]
    return lines + [f"off by {job['error']:.1e}: {job['job']}" for job in wrong]


def troubles(result: dict) -> list[str]:
    nodes = [f"{site} gave no metrics after the burst" for site in result["silent_sites"]]
    nodes += [f"{node} logged an OutOfMemoryError" for node in result["out_of_memory"]]
    nodes += [f"{lost} means failed or are wrong"] if (lost := result["means"].count(math.inf)) else []
    audits = [f"audit of {site}: {text}" for site, text in result["boundary_violations"].items()]
    return troubled_jobs(result) + nodes + audits


def summary(result: dict) -> list[str]:
    pooled, waits, kill = result["pooled"], result["waits"], result["kill"]
    widest = max(pooled["pass_seconds"])
    lines = [f"{'waits, s':<10}{'jobs':>6}{'median':>9}{'p99':>9}{'longest':>9}{'p99/pooled':>12}"]
    lines += [
        f"{name:<10}{row['jobs']:>6}{row['median']:>9.1f}{row['p99']:>9.1f}{row['longest']:>9.1f}"
        f"{row['p99'] / pooled['seconds']:>12.2f}"
        for name, row in waits.items()
    ]
    if means := result["means"]:
        shares = "".join(f"{percentile(means, share):>9.1f}" for share in (0.5, 0.99, 1))
        lines.append(f"{'means':<10}{len(means):>6}{shares}")
    if kill:
        lines.append(f"killed: {kill['node']} at {kill['at']:.1f} s, serving again {kill['downtime']:.1f} s later")
    return lines + [
        f"every job accepted within: {result['acceptance']:.1f} s",
        f"jobs per hour: {result['jobs_per_hour']:.0f}",
        f"passes over the largest lender: {result['passes_over_largest_lender']:.0f}",
        f"most passes of a job: {result['most_passes_of_a_job']:.0f}",
        f"loops that ran ahead: {sum(bool((job['stats'] or {}).get('predicted_iterations')) for job in result['jobs'])}",
        f"bytes read: {result['bytes_read'] / 1e9:.1f} GB",
        "CPU seconds: " + ", ".join(f"{group} {seconds:.0f}" for group, seconds in result["cpu_seconds"].items()),
        f"the lenders' CPU: {result['lender_microseconds_a_row']:.0f} µs a row",
        f"the busiest coordinator's CPU: {result['leader_cpu_seconds']:.0f} s",
        "WAN bytes: {:.1f} MB from the sites, {:.1f} MB to them".format(
            *(n / 1e6 for n in result["wan_bytes"].values())
        ),
        f"failed jobs: {sum(result['failures'].values())} {result['failures'] or ''}".rstrip(),
        f"silent sites: {len(result['silent_sites'])} {' '.join(result['silent_sites'])}".rstrip(),
        f"nodes out of memory: {len(result['out_of_memory'])} {' '.join(result['out_of_memory'])}".rstrip(),
        f"wrong answers: {result['wrong_answers']} (worst error {result['worst_error']:.1e})",
        f"boundary violations: {len(result['boundary_violations'])}",
        f"yardstick: {'valid' if pooled['valid'] else 'NOT VALID'}; {widest} stacked jobs take "
        f"{pooled['pass_seconds'][widest]:.3f} s a pass, {pooled['pass_rate'] / pooled['product_rate']:.0%} of a large "
        f"product's {pooled['product_rate'] / 1e9:.0f} Gflop/s on {pooled['cores']} cores (needs {VALID_SHARE:.0%}); "
        f"other processes took {pooled['disturbance']:.0%} of the cores (at most {MOST_DISTURBANCE:.0%})",
        f"pooled batch: {pooled['seconds']:.1f} s",
        f"longest wait: {waits['all']['longest']:.1f} s",
        f"p99 wait: {waits['all']['p99']:.1f} s",
        f"ratio: {result['ratio']:.2f}" + ("" if pooled["valid"] else " (the yardstick is not valid)"),
    ]
