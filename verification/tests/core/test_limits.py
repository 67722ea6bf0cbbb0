"""Each size in docs/limits.md, from both sides: a job at the limit completes, and one beyond it is never accepted."""

from typing import Callable, NamedTuple

import pytest

from ...harness.command import ROOT
from .. import expect

PAGE = (ROOT / "docs" / "limits.md").read_text()
POINTS = 'X = read("points")\n'


class Limit(NamedTuple):
    documented: str
    most: int
    body: Callable[[int], dict]


def script(text: Callable[[int], str]) -> Callable[[int], dict]:
    return lambda n: {"script": text(n)}


def text_of(characters: int) -> str:
    """Sets s to a string of that length, one binary digit at a time."""
    return 's = ""\n' + "".join("s = s + s" + ' + "x"' * int(digit) + "\n" for digit in f"{characters:b}")


def filters(n: int) -> str:
    filtered = 'X = removeEmpty(target = X, margin = "rows", select = X[, 1] > -100 - i)'
    return f"{POINTS}for (i in 1:{n}) {filtered}\nprint(sum(X))"


def calls(n: int) -> str:
    return f"f = function(Integer n) return (Integer m) {{ m = 1; if (n > 1) m = f(n - 1) }}\nprint(f({n}))"


def printing(characters: int) -> str:
    return "".join(f"{text_of(part)}print(s)\n" for part in (1 << 19, 1 << 20, characters - (3 << 19)))


LIMITS = [
    Limit("256 arguments", 256, lambda n: {"args": {f"a{i}": i for i in range(n)}}),
    Limit("8,192 characters each", 8192, lambda n: {"args": {"a": "x" * n}}),
    Limit("names and", 256, lambda n: {"args": {"a" * n: 1}}),
    Limit("`request_id` of 256", 256, lambda n: {"request_id": "r" * n}),
    Limit("262,144 characters", 262_144, script(lambda n: "print(1)".ljust(n))),
    Limit("nested 150 deep", 150, script(lambda n: "a = " + "(" * (n - 1) + "1" + ")" * (n - 1))),
    Limit("600 chained operators", 600, script(lambda n: "a = 1" + " + 1" * n)),
    Limit("4,000 variables", 4000, script(lambda n: "".join(f"v{i} = 1\n" for i in range(n)))),
    Limit("calls 1,000 deep", 1000, script(calls)),
    Limit("16.7 million cells", 1 << 24, script(lambda n: f"print(sum(seq(1, {n})))")),
    Limit("lists of 10,000 items", 10_000, script(lambda n: f"L = list({', '.join(['1'] * n)})")),
    Limit("32 deep", 32, script(lambda n: f"L = 1\nfor (i in 1:{n}) L = list(L)")),
    Limit("10,000 columns", 10_000, script(lambda n: f"{POINTS}print(ncol(X %*% matrix(1, 12, {n})))")),
    Limit("64 filters", 64, script(filters)),
    Limit("1,000 writes", 1000, script(lambda n: f'for (i in 1:{n}) write(i, "o" + i)')),
    Limit("20,000 lines", 20_000, script(lambda n: f"for (i in 1:{n}) print(i)")),
    Limit("2 million characters", 1 << 21, script(printing)),
    Limit("strings of 1 million", 1 << 20, script(text_of)),
]
each_limit = pytest.mark.parametrize("limit", LIMITS, ids=lambda limit: limit.documented)


def body_of(limit: Limit, n: int) -> dict:
    return {"script": "print(1)", "args": {}} | limit.body(n)


@each_limit
def test_a_job_at_the_limit_completes(small, limit):
    assert limit.documented in PAGE
    expect.completes(small.run(**body_of(limit, limit.most)))


@each_limit
@pytest.mark.parametrize("path", ["/v1/jobs", "/v1/explain"])
def test_one_more_is_refused_when_submitted(small, limit, path):
    with small.analyst() as api:
        reply = api.request("POST", path, body_of(limit, limit.most + 1))

    assert 400 <= reply.status < 500 and reply.body["error"]["code"] == "LIMIT_EXCEEDED", reply
    assert str(limit.most) in reply.body["error"]["message"]


def test_a_loop_that_only_the_data_keep_going_ends_at_a_million_uses_of_an_aggregate(small):
    outcome = small.run(POINTS + "w = matrix(1, 12, 1)\nwhile (sum(X %*% w) > 1) w = w", {})

    expect.fails(outcome, "LIMIT_EXCEEDED", line=3)
    assert "1000000 times" in outcome.error["message"]


def test_a_job_keeps_only_the_start_of_what_it_prints(small):
    printed = expect.completes(small.run(text_of(999) + "for (i in 1:300) print(s)", {})).job["printed"]
    assert printed == ["x" * 999] * 200 + ["[100 more lines were printed, and not kept]"]
