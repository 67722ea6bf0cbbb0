"""Scores rows as a clerk would, with a scorecard's table and base and nothing else of the model."""

import json
import re

import numpy as np
import pandas as pd

LEVEL = re.compile(r'"(?:\\.|[^"\\])*"|[^|\s][^|]*?(?= \||$)')


def score_by_table(card, rows: pd.DataFrame, whole: bool = False) -> np.ndarray:
    total = np.full(len(rows), card.base)
    for column, lines in card.table.groupby("column"):
        values = rows[column] if column in rows else rows.eval(column, engine="python")
        if values.dtype.kind == "M":
            values = (values - pd.Timestamp("1970-01-01")).dt.days
        lines = list(lines.itertuples())
        earned = values.map({value: _points(lines, value) for value in values.dropna().unique()}).astype(float)
        if values.isna().any():
            earned[values.isna()] = _named(lines, "if missing", "(missing)")
        total += earned.round() if whole else earned
    return np.asarray(total)


def _points(lines, value) -> float:
    if isinstance(value, str):
        for line in lines:
            if value in [json.loads(part) if part[0] == '"' else part for part in LEVEL.findall(line.bin)]:
                return line.points
        return _named(lines, "(any other)")
    if np.isinf(value) and any("infinite" in line.bin for line in lines):
        return _named(lines, "if infinite", "(infinite)")
    [line] = [line for line in lines if line.lower < value <= line.upper]
    return line.points * value if line.bin.startswith("for each") else line.points


def _named(lines, *names) -> float:
    [points] = [line.points for line in lines if set(names) & set(line.bin.split(" | "))]
    return points
