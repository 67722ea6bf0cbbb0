"""SystemDS's own scripts run unchanged in Larkspur, and Larkspur's examples run unchanged in SystemDS."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from ..accuracy.programs import generated
from ...harness import systemds
from ...harness.command import example
from ...harness.error import TOLERANCE, worst_error
from .. import expect, references
from ..example_answers import EXAMPLES
from ..references import standardize, with_ones
from ..small_tables import POINTS, TARGET

READ = '\nX = read("points")\ny = read("target")\n'
needs_java_17 = pytest.mark.skipif(not systemds.java_17(), reason="SystemDS needs Java 17: set JAVA_17_HOME")


def linear_model(icpt: int, reg: float) -> np.ndarray:
    if icpt == 0:
        return references.ridge(POINTS, TARGET, reg)
    beta = references.ridge(with_ones(standardize(POINTS) if icpt == 2 else POINTS), TARGET, np.r_[[reg] * 12, 0])
    if icpt == 2:
        beta[:-1, 0] /= POINTS.std(axis=0, ddof=1)
        beta[-1] -= POINTS.mean(axis=0) @ beta[:-1]
    return beta


@pytest.mark.parametrize("icpt", [0, 1, 2])
@pytest.mark.parametrize("name, more", [("lmCG", ", tol = 1e-14, maxi = 200"), ("lmDS", "")])
def test_its_linear_models(small, name, more, icpt):
    call = f'B = m_{name}(X = X, y = y, icpt = {icpt}, reg = 3.0{more})\nwrite(B, "beta")'
    expect.matches(small.run(systemds.builtin(name) + READ + call, {}), beta=linear_model(icpt, 3.0))


def test_its_scale(small):
    call = '[S, centre, factor] = m_scale(X, TRUE, TRUE)\nwrite(rbind(centre, factor, t(y) %*% S), "s")'
    outcome = small.run(systemds.builtin("scale") + READ + call, {})
    expect.matches(outcome, s=[POINTS.mean(axis=0), POINTS.std(axis=0, ddof=1), TARGET[:, 0] @ standardize(POINTS)])


def test_its_pca(small):
    call = '[R, C, centre, factor] = m_pca(X = X, K = 3, onlyComponents = TRUE)\nwrite(C, "components")'
    outcome = small.run(systemds.builtin("scale") + systemds.builtin("pca") + READ + call, {})
    expect.matches(outcome, components=references.pca(standardize(POINTS), 3)["components"])


@needs_java_17
def test_the_built_in_confusion_matrix_is_its_own(small):
    call = """[counts, shares] = confusionMatrix(1 + (X[, 1] > mean(X[, 1])), 1 + (y > mean(y)))
both = cbind(counts, shares)
write(both, $B)"""
    outcome = small.run(READ + call, {"B": "both"})
    expect.matches(outcome, **systemds.run_pooled(READ + call, {"B": "both"}, {"points": POINTS, "target": TARGET}))
    assert outcome.outputs["both"][:, :2].sum() == len(POINTS)


def disagreements(runs: dict) -> dict:
    """Of runs given as name: (script, arguments, datasets, reference outputs). SystemDS must answer every one."""

    def error_of(name: str) -> float:
        *job, reference = runs[name]
        try:
            return worst_error(systemds.run_pooled(*job), reference)
        except systemds.ScriptFailed as failure:
            # Its optimizer throws this on some valid scripts. Any other failure is a script that it does not accept.
            if "IndexOutOfBoundsException" not in str(failure):
                raise
            print(f"SystemDS runs {name} without its rewrites")
            return worst_error(systemds.run_pooled(*job, rewrites=False), reference)

    systemds.classpath()
    with ThreadPoolExecutor(8) as threads:
        errors = dict(zip(runs, threads.map(error_of, runs)))
    print(f"SystemDS answered {len(errors)} scripts, the worst {max(errors.values()):.1e} from NumPy")
    return {name: error for name, error in errors.items() if error > TOLERANCE}


@needs_java_17
def test_it_gives_the_examples_the_same_answers_as_numpy(book):
    sample = {
        name: book[name][:: len(book[name]) // 5000] for name in ("loans", "margins", "defaults", "exposures", "bureau")
    }
    runs = {
        name: (example(name), args, {each: sample[each] for each in args.values() if each in sample}, answer(sample))
        for name, (args, answer) in EXAMPLES.items()
    }
    assert disagreements(runs) == {}


@needs_java_17
def test_it_gives_a_sample_of_the_random_scripts_the_same_answers_as_numpy(request, seed):
    runs = {
        case.title: (
            case.script,
            case.args,
            {each.name: each.values for each in case.tables.values()},
            case.reference(),
        )
        for case in generated(request.config.getoption("--scripts"), seed)[::20]
        if case.sensitivity < TOLERANCE / 100
    }
    assert runs and disagreements(runs) == {}
