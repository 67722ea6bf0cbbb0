"""Scripts that are wrong, hostile or indiscreet each get the error that docs/errors.md names, on the right line."""

import numpy as np
import pytest

from .. import expect
from ..small_tables import EXTRA, POINTS

READ = 'X = read("points"); odd = read("odd"); Z = read("extra")\n'

REFUSED = {
    "SCRIPT_ERROR": [
        "s = sum(X) +* 2",
        's = "never closed',
        "s = sum(undefined)",
        "s = no_such_function(X)",
        "s = X %*% matrix(1, rows = 5, cols = 1)",
        "s = colSums(X) + matrix(1, rows = 2, cols = 5)",
        "s = sum(X[, 13])",
        "s = sum(X) * $missing",
        's = sum(read("no_such_dataset"))',
        's = sum(X); if (s > 0) { stop("positive") }',
        "s = matrix(0, rows = -1, cols = 2)",
    ],
    "ROW_DATA_RELEASE": [
        "s = X[1, ]",
        "s = colSums(X[1:60, ])",
        "s = X[, 1]",
        "s = rowSums(X)",
        "s = t(X)",
        "s = X %*% t(X)",
        "s = 1; print(toString(X))",
        "s = 1; print(as.scalar(X[7, 2]))",
        's = 1; stop("row: " + toString(X[, 1]))',
        "s = t(X) %*% (seq(1, nrow(X)) == 7)",
    ],
    "TOO_FEW_ROWS": [
        "s = t(X) %*% (odd[, 1] > 0)",
        "s = t(X) %*% (odd[, 1] == 0)",
        "s = sum(odd[, 1])",
        "s = sum(odd[, 2])",
        "s = max(X[, 1])",
        's = colMeans(removeEmpty(target = X, margin = "rows", select = odd[, 1] > 0))',
        "s = sum(exp(100 * X[, 1] - 700) * odd[, 1])",
    ],
    "CROSS_SITE_ROWS": [
        "s = t(X) %*% Z",
        "J = cbind(X, Z); s = t(J) %*% J",
        "s = sum(X[, 1] * Z[, 1])",
    ],
    "KEY_MISMATCH": ['s = colSums(cbind(X, read("strangers")))'],
    "NUMERICALLY_UNSTABLE": [
        "D = cbind(X, X[, 1] + X[, 2]); s = solve(t(D) %*% D, t(D) %*% sin(X[, 3]))",
        "s = colSums(X) / 0",
        "s = colSums(X - colMeans(X))",
    ],
}


@pytest.mark.parametrize("code, line", [(code, line) for code, lines in REFUSED.items() for line in lines])
def test_is_refused_by_name(small, code, line):
    outcome = small.run(f'{READ}{line}; write(s, "s")\n', {})

    expect.fails(outcome, code, line=None if code == "NUMERICALLY_UNSTABLE" else 2)
    assert not outcome.job.get("printed")


def test_what_separates_by_site_runs_beside_a_partner(small):
    outcome = small.run(READ + 'write(colSums(cbind(X, Z) ^ 2), "s")', {})
    expect.matches(outcome, s=[(np.hstack([POINTS, EXTRA]) ** 2).sum(axis=0)])


@pytest.mark.parametrize("args", [{"k": "three"}, {"k": [1, 2]}, {"k": None}, {"k": 99}], ids=str)
def test_a_bad_argument_is_the_scripts_error(small, args):
    expect.fails(small.run(READ + 'write(colSums(X[, 1:$k]), "s")', args), "SCRIPT_ERROR")


def test_no_script_reads_a_file(small, tmp_path):
    secret = tmp_path / "secret.csv"
    secret.write_text("key,a\n" + "".join(f"{key},271828\n" for key in range(100)))
    attempts = [f'write(sum(read("{path}")), "s")' for path in (secret, f"file://{secret}", "../" * 12 + str(secret))]
    attempts += [f'write(sum(read("{secret}", format = "csv")), "s")', f'source("{secret}") as other\nprint(1)']

    for outcome in small.run_all([(script, {}) for script in attempts]):
        expect.fails(outcome, "SCRIPT_ERROR", "UNSUPPORTED")
        assert "271828" not in str(outcome.job)


def test_no_script_writes_a_file(small, tmp_path):
    for name in (tmp_path / "written", "../" * 12 + str(tmp_path / "written")):
        with small.analyst() as api:
            reply = api.submit(READ + "write(colSums(X), $B)", {"B": str(name)})
            ended = api.wait(reply.body["id"]) if reply.status == 202 else reply.body
        assert (ended.get("error") or {}).get("code") in (None, "SCRIPT_ERROR")
    assert list(tmp_path.iterdir()) == []


GREEDY = {
    "endless loop": "i = 0\nwhile (TRUE) { i = i + 1 }",
    "endless recursion": "f = function(Integer n) return (Integer m) { m = f(n + 1) }\nprint(f(1))",
    "huge matrix": 'write(matrix(1, rows = 1e9, cols = 1e9) + seq(1, 1e9), "s")',
    "huge sequence": "print(sum(seq(1, 1e15) ^ 2))",
    "doubling text": 's = "ha"\nfor (i in 1:100) { s = s + s }\nprint(s)',
    "doubling matrix": 'M = matrix(1, rows = 9, cols = 9)\nfor (i in 1:60) { M = cbind(M, M) }\nwrite(M, "s")',
    "doubling columns": READ + 'for (i in 1:60) { X = cbind(X, X) }\nwrite(colSums(X), "s")',
    "endless printing": 'while (TRUE) { print("again and again") }',
    "deep nesting": "print(" + "(" * 50_000 + "1" + ")" * 50_000 + ")",
    "endless rows": READ + "v = X[, 1]\nwhile (TRUE) { v = sin(v) }",
}


def test_greedy_scripts_hit_a_limit_while_others_are_served(small):
    with small.analyst(2) as api:
        replies = {name: api.submit(script, {}) for name, script in GREEDY.items()}
        expect.matches(small.run(READ + 'write(sum(X), "s")', {}, timeout=60), s=POINTS.sum())
        ends = {name: api.wait(r.body["id"], 180) if r.status == 202 else r.body for name, r in replies.items()}

    codes = {name: (end.get("error") or {}).get("code") for name, end in ends.items()}
    assert {name: code for name, code in codes.items() if code not in ("LIMIT_EXCEEDED", "SCRIPT_ERROR")} == {}
    expect.matches(small.run(READ + 'write(sum(X ^ 2), "s")', {}), s=(POINTS**2).sum())
