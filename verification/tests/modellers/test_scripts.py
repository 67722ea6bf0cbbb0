"""Each file in scripts/ starts with the round trips that it needs, or with the rule that refuses it."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from ...harness import systemds
from ...harness.cluster import running_cluster
from ...harness.command import larkspur
from .. import expect
from . import book

# A plan depends on the sites' measured rates, and one that is as good may take a trip or two more.
SPARE_TRIPS = 3

# What is called of SystemDS's own scripts, the round trips, and the scripts that they call in turn.
THEIRS = {
    "cor": ("B = m_cor(X)", 2),
    "gaussianClassifier": ("[B, means, inverses, determinants] = m_gaussianClassifier(X, grade, verbose = FALSE)", 8),
    "glm": ("B = m_glm(X = X, Y = bad, dfam = 2, link = 2, icpt = 1, tol = 1e-4)", 30),
    "l2svm": ("B = m_l2svm(X = X, Y = 2 * bad - 1, intercept = TRUE, maxIterations = 5)", 23),
    "lasso": ("B = m_lasso(X = X, y = y, maxi = 15)", 2),
    "lm": ("B = m_lm(X = X, y = y, icpt = 1)", 3, "lmDS", "lmCG"),
    "multiLogReg": ("B = m_multiLogReg(X = X, Y = bad, icpt = 0, tol = 1e-4, verbose = FALSE)", 25),
    "multiLogRegPredict": ("[P, predicted, B] = m_multiLogRegPredict(X, matrix(0.1, 9, 1), bad + 1)", 5),
    "steplm": ("[B, chosen] = m_steplm(X = X, y = y, verbose = FALSE)", 5, "lm", "lmDS", "lmCG"),
}
# These size their first step by the longest row, which rule 6 refuses. They are run like that, and with a mean in its place.
BY_LONGEST_ROW = ["glm", "multiLogReg"]
THEIR_DATA = 'D = read("loans"); X = D[, 1:8]; grade = D[, 19]; y = read("margins"); bad = read("defaults")'

OURS = {file.stem: file for file in sorted((Path(__file__).parent / "scripts").glob("*.dml"))}


def their_script(name: str) -> str:
    call, trips, *called = THEIRS[name]
    definitions = "\n".join(map(systemds.builtin, [name, *called]))
    return f'# Round trips: {trips}\n{definitions}\n{THEIR_DATA}\n{call}\nwrite(B, "B")\n'


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    """For each script: its text, how it ended on the cluster, and its outputs when pooled."""
    folder = tmp_path_factory.mktemp("modellers")
    book.write(folder / "data")
    texts = {name: file.read_text() for name, file in OURS.items()} | {name: their_script(name) for name in THEIRS}

    for name in BY_LONGEST_ROW:
        texts[f"{name}-unchanged"] = f"# Refused: TOO_FEW_ROWS\n{texts[name]}"
        texts[name] = re.sub(r"\bmax(?= ?\(sqrt)", "mean", texts[name])

    def pooled(name: str) -> dict:
        (folder / f"{name}.dml").write_text(texts[name])
        larkspur("run", "--pooled", folder / "data", "--out", folder / name, folder / f"{name}.dml")
        return {file.stem: np.loadtxt(file, delimiter=",", ndmin=2) for file in (folder / name).glob("*.csv")}

    # The links are slow enough that a round trip is never the cheap way.
    with running_cluster(folder / "run", folder / "data", rtt_ms=40) as cluster:
        outcomes = cluster.run_all([(text, {}) for text in texts.values()], at_once=8)
        assert cluster.failed_audits() == {}
    with ThreadPoolExecutor(6) as threads:
        return dict(zip(texts, zip(texts.values(), outcomes, threads.map(pooled, texts))))


@pytest.mark.parametrize("name", [*OURS, *THEIRS, *(f"{name}-unchanged" for name in BY_LONGEST_ROW)])
def test_a_script_matches_its_pooled_run_within_its_round_trips(runs, name):
    text, outcome, references = runs[name]
    kind, expected = re.match(r"# (Refused|Round trips): (\w+)", text).groups()
    if kind == "Refused":
        expect.fails(outcome, expected)
    else:
        expect.matches(outcome, **references)
        assert outcome.stats["round_trips"] <= int(expected) + SPARE_TRIPS
