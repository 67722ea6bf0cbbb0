"""Columns that have only a few values, as rates and fees do. Their roundings lean one way, and so add up."""

import numpy as np

# Columns of the table `postings`, from 1. Each amount times the side nearly balances at every lender.
SIDE, AMOUNT, FEE, RATE, SHARE = range(1, 6)
# Each lender's rows are whole blocks, in which every side, size and kind of posting meets every other once.
BLOCK = 8
# The table `rates` begins with so many pairs of a rate and an APR just above it.
PAIRS = 2
WIDTH = 52


def postings(random: np.random.Generator, lender: np.ndarray) -> np.ndarray:
    row = np.arange(len(lender))
    debit, large, kind = (row >> bit & 1 == 0 for bit in range(3))
    small, step, apart, fee = random.integers(500, 3000), *random.integers(1, 400, 3)
    amount = np.where(large, small + step + apart * debit, small - apart * debit)
    fees = np.where(debit, fee + np.where(kind, 7, 1), fee + np.where(kind, 5, 3))
    within = row - np.searchsorted(lender, lender)
    # A few postings are a cent larger, which leaves a net.
    amount, fees = (cents + (debit & (within < 10 ** random.uniform(0, 3))) for cents in (amount, fees))
    rate, share = np.round(random.uniform(1, 20, 2), 2), np.round(random.uniform(0.1, 1, 2), 2)
    return np.column_stack([np.where(debit, 1, -1), amount / 100, fees / 100, rate[1 * kind], share[1 * kind]])


def rates(random: np.random.Generator, closed: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Features and a label. Closed loans have no rate in the second pair, and some later columns have gaps."""
    rows = len(closed)
    label = random.choice(np.round(random.normal(size=3), 2), rows)
    columns = []
    for pair in range(PAIRS):
        lowest = random.uniform(2, 20)
        grades = np.round(lowest * (1 + 10 ** random.uniform(-1.2, 0) * np.arange(random.choice([2, 2, 3]))), 2)
        rate, fee = random.choice(grades, rows), random.choice([0, random.choice([0.01, 0.02, 0.05])], rows)
        columns += [np.where(closed & (pair == 1), 0, np.round(each, 2)) for each in (rate, rate + fee)]
        label = label + 20 * fee
    while len(columns) < WIDTH:
        amounts = np.round(np.exp(random.uniform(1, 3) + 0.5 * random.normal(size=rows)), 2)
        column = random.choice(amounts[: random.choice([2, 3, rows])], rows)
        columns.append(np.where(random.random(rows) < 0.1 * (len(columns) % 10 == 9), np.nan, column))
    return np.column_stack(columns), label


def order(random: np.random.Generator, keys: np.ndarray, lender: np.ndarray) -> np.ndarray:
    """Each lender's rows as they are, shuffled, or sorted by some of the columns."""
    way = random.integers(5)
    chosen = keys[:, random.permutation(keys.shape[1])[: max(way - 1, 0)]]
    return np.lexsort((random.random(len(lender)) * (way > 0), *chosen.T, lender))
