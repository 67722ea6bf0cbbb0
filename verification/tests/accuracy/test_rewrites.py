"""Each script of `rewrites.dml` breaks the condition of some rewrite in `docs/rewrites.md`, and has a stable answer."""

from pathlib import Path

import numpy as np
import pytest

from ...differential.arithmetic import Double
from ...differential.interpreter import Interpreter
from ...differential.syntax import parse
from ...harness.cluster import running_cluster
from ...harness.command import larkspur
from ...harness.data import write_split
from ...harness.error import TOLERANCE, worst_error

SPLIT = {"lender-01": 4000, "lender-02": 3000, "lender-03": 5000}
ROWS = sum(SPLIT.values())
PLANS = [{}, {"gram": "centre", "rows": "fuse"}, {"gram": "sites", "rows": "keep"}, {"gram": "scan"}]

# The check then has the script run as written, unless a plan was forced.
CAUGHT_BY_THE_ACCURACY_CHECK = {
    "tenths on a threshold, through fused products",
    "a group whose digits a pivot rounds away, leaving whole numbers",
}

# An engine that fuses multiplications with additions may get another answer, so any plan may refuse these.
NEARLY_DECIDED_BY_ROUNDING = {"terms that are subnormal", "a carried score that cancels step by step"}

PREAMBLE, *SECTIONS = Path(__file__).with_name("rewrites.dml").read_text().split("\n## ")
SCRIPTS = {
    title: f'{PREAMBLE}\n{body}\nwrite(as.matrix(out), "out")\n'
    for title, body in (section.split("\n", 1) for section in SECTIONS)
}


@pytest.fixture(scope="module")
def datasets(seed) -> dict[str, np.ndarray]:
    random = np.random.default_rng(seed)
    X, group = random.normal(size=(ROWS, 12)), 1.0 * random.integers(1, 4, (ROWS, 1))
    recent = random.random((ROWS, 1)) < 0.5
    ratios, timed, sentinels = X.copy(), X.copy(), X.copy()
    ratios[random.random(ROWS) < 0.1, 2] = np.inf
    timed[:, :1] = np.where(recent, 1.7e9 + random.uniform(0, 60, (ROWS, 1)), random.uniform(0, 1.7e9, (ROWS, 1)))
    sentinels[random.random(ROWS) < 0.2, 0] *= 1e300
    label = 1.0 * (random.random((ROWS, 1)) < 0.3)
    return {
        "X": X,
        "label": label,
        "group": group,
        "recent": 1.0 * recent,
        "loss": np.where(group == 3, np.nan, random.uniform(0.1, 0.9, (ROWS, 1))),
        "ratios": ratios,
        "timed": timed,
        "seconds": np.floor(timed[:, :1]),
        "sentinels": sentinels,
        "tiny": (X + 1) * 1e-170,
        "faint": np.where(label, 1e-295, 1) * (1 + np.abs(X)),
        "zeros": np.where(recent, -0.0, X[:, :1]),
    }


@pytest.fixture(scope="module")
def data(tmp_path_factory, datasets) -> Path:
    folder = tmp_path_factory.mktemp("rewrites")
    for name, values in datasets.items():
        write_split(folder, name, values, SPLIT)
    return folder


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, data):
    with running_cluster(tmp_path_factory.mktemp("cluster") / "run", data, rtt_ms=1) as running:
        yield running
        assert running.failed_audits() == {}


def reference(title: str, datasets: dict) -> dict:
    interpreter = Interpreter(datasets.__getitem__, Double())
    interpreter.run(parse(SCRIPTS[title]))
    return interpreter.outputs


@pytest.mark.parametrize("title", SCRIPTS)
def test_every_plan_gives_the_answer_of_the_script_as_written(cluster, datasets, title):
    expected = reference(title, datasets)
    for force in PLANS:
        outcome = cluster.run(SCRIPTS[title], {}, force=force)
        may_refuse = title in NEARLY_DECIDED_BY_ROUNDING or (force and title in CAUGHT_BY_THE_ACCURACY_CHECK)
        if may_refuse and outcome.code == "NUMERICALLY_UNSTABLE":
            continue
        assert outcome.completed, (force, outcome.error)
        assert worst_error(outcome.outputs, expected) <= TOLERANCE, force


@pytest.mark.parametrize("title", ["and in its group's variance", "and in its cells of a weighted table"])
def test_a_pooled_run_keeps_groups_apart_too(data, datasets, tmp_path, title):
    (tmp_path / "script.dml").write_text(SCRIPTS[title])
    larkspur("run", "--pooled", data, "script.dml", cwd=tmp_path)
    pooled = {"out": np.loadtxt(tmp_path / "out.csv", delimiter=",", ndmin=2)}
    assert worst_error(pooled, reference(title, datasets)) <= TOLERANCE
