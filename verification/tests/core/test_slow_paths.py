"""Ordinary scripts stay on the scan's fast path. One small fix has been enough to make them forty times slower."""

import numpy as np
import pytest

from ...benchmarks.burst.burst import run_burst
from ...benchmarks.burst.mixes import mix
from ...benchmarks.burst.scripts import CLEANING
from ...harness.command import example
from .. import expect
from ..example_answers import EXAMPLES

LENDER = "lender-01"


class SlowWork:
    """What the largest lender has done slowly since this was made, for each of its rows."""

    def __init__(self, consortium, book):
        self._consortium = consortium
        self._rows = np.count_nonzero(book["lender"] == 1)
        self._before = self._read()

    def _read(self):
        names = ("larkspur_site_slow_terms_total", "larkspur_site_slow_rows_total")
        return np.array([self._consortium.metric(LENDER, name) for name in names])

    def cells_and_passes(self):
        return tuple((self._read() - self._before) / self._rows)


def test_no_style_of_the_mix_is_slow(consortium, book, seed):
    arrivals = mix("burst", seed + 1, count=100, iterations=6)
    slow = SlowWork(consortium, book)

    burst = run_burst(consortium, arrivals, kill=None, timeout=1200)

    assert all(outcome.completed for outcome in burst.outcomes)
    cells, ranged_passes = slow.cells_and_passes()
    assert cells <= 100, "of some 150,000 cells in the gradients"
    assert ranged_passes == 0


def test_filling_and_clamping_every_column_is_not_slow(consortium, book):
    script = "\n".join(['loans = read("loans")', *CLEANING, 'write(colSds(features), "spreads")'])
    slow = SlowWork(consortium, book)

    expect.completes(consortium.run(script, {}))

    assert slow.cells_and_passes()[1] == 0


@pytest.mark.parametrize("name", EXAMPLES)
def test_no_example_is_slow(consortium, book, name):
    slow = SlowWork(consortium, book)

    expect.completes(consortium.run(example(name), EXAMPLES[name][0]))

    cells, ranged_passes = slow.cells_and_passes()
    assert cells <= 100
    assert ranged_passes <= 2


def test_the_slow_paths_are_counted(consortium, book):
    script = """
        X = read("loans"); X = X[, 1:5]; score = X %*% matrix(0.1, 5, 1)
        write(mean(score > mean(score)), "share")"""
    slow = SlowWork(consortium, book)

    expect.completes(consortium.run(script, {}))

    assert slow.cells_and_passes()[1] == 1
