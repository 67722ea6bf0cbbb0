"""The frozen mixes. A seed decides every parameter; each style has the same share under every seed."""

from dataclasses import dataclass, replace
from random import Random

from . import cohorts
from .cohorts import Cohort
from .jobs import DENSE_COLUMNS, Design, Job, LineSearch, Logistic, Newton, Pca, Ridge, Style

MIXES = ("burst", "unshared", "staggered", "descent")
CLEANED = "cleaned"  # a further mix, on data with missing cells
FITS = "fits"  # and one of logits by line search and by Newton's method
MISSING_SHARE = 0.05
FEWEST_COLUMNS = 300
STAGGERED_GAP_SECONDS = 0.3


@dataclass(frozen=True)
class Arrival:
    job: Job
    at: float  # seconds after the start


def mix(name: str, seed: int, count: int, iterations: int) -> list[Arrival]:
    """`burst`, `staggered` and `cleaned` hold the same jobs. `descent` is nothing but plain gradient descent."""
    random = Random(seed)
    rows = (cohorts.all_different if name == "unshared" else cohorts.draw_by_zipf)(count, random)
    pairs = list(zip(rows, _column_ranges(count, random)))
    if name == "descent":
        jobs = _logistic(pairs, iterations, random, plain=True)
    elif name == FITS:
        jobs = _line_searches(pairs[: count // 3], random) + _newton(pairs[count // 3 :], random)
    else:
        ridge, pca = round(0.4 * count), round(0.6 * count)
        jobs = _ridge(pairs[:ridge], random) + _pca(pairs[ridge:pca], random)
        jobs += _logistic(pairs[pca:], iterations, random, plain=False)
    random.shuffle(jobs)
    if name == CLEANED:
        jobs = [replace(job, design=replace(job.design, cleaned=True)) for job in jobs]
    # Sorted uniform times are those of a Poisson process with this many arrivals in the window.
    window = STAGGERED_GAP_SECONDS * count if name == "staggered" else 0
    return [Arrival(job, at) for job, at in zip(jobs, sorted(random.uniform(0, window) for _ in jobs))]


def _ridge(pairs, random: Random) -> list[Job]:
    designs = _designs(pairs, random, intercept=[True, False])
    styles = _styles(len(pairs), random, carried=[True, False, False, False, False])
    return [Ridge(design, style, reg=_log_uniform(-5, -2, random)) for design, style in zip(designs, styles)]


def _pca(pairs, random: Random) -> list[Job]:
    count = len(pairs)
    return list(
        map(
            Pca,
            _designs(pairs, random, intercept=[False]),
            _styles(count, random, carried=[False]),
            deal([2, 3, 4, 5, 6], count, random),
            deal(["rows", "rows", "product"], count, random),
            deal(["rev", "order", "svd"], count, random),
        )
    )


def _logistic(pairs, iterations: int, random: Random, plain: bool) -> list[Job]:
    count = len(pairs)
    rarely = [False] if plain else [True, False, False, False, False]
    choices = zip(
        _designs(pairs, random, intercept=[True, True, True, False]),
        _styles(count, random, carried=rarely),
        deal(["descent"] if plain else ["descent", "descent", "decay", "momentum", "nesterov"], count, random),
        deal(rarely, count, random),
        deal([True, False, False, False], count, random),
    )
    return [
        Logistic(
            design,
            style,
            iterations,
            step=round(random.uniform(0.02, 0.07), 7),
            decay=_log_uniform(-3, -2, random) if method == "decay" else 0,
            reg=_log_uniform(-5, -2, random),
            momentum=round(random.uniform(0.5, 0.9), 4) if method in ("momentum", "nesterov") else 0,
            nesterov=method == "nesterov",
            monitored=monitored,
            signed_labels=signed_labels,
        )
        for design, style, method, monitored, signed_labels in choices
    ]


def _line_searches(pairs, random: Random) -> list[Job]:
    designs = _designs(pairs, random, intercept=[True, True, True, False])
    return [
        LineSearch(
            design,
            style,
            iterations=random.randint(15, 40),
            step=round(random.uniform(0.5, 4), 3),
            shrink=round(random.uniform(0.3, 0.7), 3),
            share=_log_uniform(-4, 0, random) / 2,
            reg=_log_uniform(-5, -2, random),
        )
        for design, style in zip(designs, _styles(len(pairs), random, carried=[True, False]))
    ]


def _newton(pairs, random: Random) -> list[Job]:
    count = len(pairs)
    choices = zip(
        _designs(pairs, random, intercept=[True, True, True, False]),
        _styles(count, random, carried=[False]),
        deal(["cg", "solve"], count, random),
    )
    return [Newton(design, style, _log_uniform(-4, -2, random), solver) for design, style, solver in choices]


def _designs(pairs: list[tuple[Cohort, tuple]], random: Random, intercept: list[bool]) -> list[Design]:
    count = len(pairs)
    choices = zip(
        deal([True, False, False], count, random),
        deal(intercept, count, random),
        deal(["removeEmpty", "removeEmpty", "weights", "zeroed"], count, random),
    )
    return [Design(*pair, *choice) for pair, choice in zip(pairs, choices)]


def _styles(count: int, random: Random, carried: list[bool]) -> list[Style]:
    return list(
        map(
            Style,
            deal(["t(X)", "t(X)", "Xt", "t(r)"], count, random),
            deal(["while", "for"], count, random),
            deal([True, False], count, random),
            deal(carried, count, random),
        )
    )


def _column_ranges(count: int, random: Random) -> list[tuple]:
    """No two alike: one range, or two around a gap."""
    chosen = {}
    while len(chosen) < count:
        width = random.randint(FEWEST_COLUMNS, DENSE_COLUMNS)
        gap = random.choice([0, random.randint(0, DENSE_COLUMNS - width)])
        first = random.randint(1, DENSE_COLUMNS - width - gap + 1)
        cut, last = first + random.randint(20, width - 20), first + width + gap - 1
        chosen[((first, cut - 1), (cut + gap, last)) if gap else ((first, last),)] = None
    return list(chosen)


def deal(options: list, count: int, random: Random) -> list:
    hand = [options[i % len(options)] for i in range(count)]
    random.shuffle(hand)
    return hand


def _log_uniform(low: int, high: int, random: Random) -> float:
    return float(f"{10 ** random.uniform(low, high):.6g}")
