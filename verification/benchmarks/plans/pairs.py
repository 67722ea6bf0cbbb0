"""Pairs of script and setting, picked so that each alternative should win somewhere."""

from dataclasses import dataclass

# `middle` gives every run nine tenths of the rows, but other ones at each site. A site neither builds nor sends a table twice.
AT_THE_LENDERS = """
loans = read("loans"); inside = abs(loans[, 361] - $middle) < 0.45
X = removeEmpty(target = loans[, $first:$last], margin = "rows", select = inside)
y = removeEmpty(target = read($Y), margin = "rows", select = inside)
n = nrow(X); w = matrix(0.01, rows = ncol(X), cols = 1)
"""
_LINEAR = "for (i in 1:$iterations) { w = w - $step * t(X) %*% (X %*% w - y) / n }"
_POWER = "for (i in 1:$iterations) { w = t(X) %*% (X %*% w); w = w / sqrt(sum(w ^ 2)) }"
_CARRIED = """memory = y
for (i in 1:$iterations) { memory = 0.9 * memory + tanh(X %*% w - memory); w = w - $step * t(X) %*% memory / n }"""
_SCORED = """score = X %*% w
for (i in 1:$iterations) { move = $step * t(X) %*% (sigmoid(score) - y) / n; w = w - move; score = score - X %*% move }"""
# Eight earlier models' scores, which keeping would save little arithmetic and cost eight columns of memory.
_STACKED = """prior = X %*% matrix(sin(seq(1, 8 * ncol(X))) / 99, rows = ncol(X), cols = 8)
for (i in 1:$iterations) { w = w - $step * t(X) %*% rowMeans(sigmoid(prior + X %*% w) - y) / n }"""
# Sixteen models at once. Kept, their scores are 64 MB at the largest lender, and as much again for the twin.
_MANY_SCORED = """w = matrix(sin(seq(1, 16 * ncol(X))) / 99, rows = ncol(X), cols = 16); score = X %*% w
for (i in 1:$iterations) { move = $step * t(X) %*% (sigmoid(score) - y) / n; w = w - move; score = score - X %*% move }"""
# A blend of sixteen earlier models' scores, which are narrower than a wide X and wider than a thin one.
_BLENDED = """scores = X %*% matrix(sin(seq(1, 16 * ncol(X))) / 99, rows = ncol(X), cols = 16); w = matrix(0.01, rows = 16, cols = 1)
for (i in 1:$iterations) { w = w - $step * t(scores) %*% (sigmoid(scores %*% w) - y) / n }"""
# Sixteen values that cannot be fused. Kept, each is written once and read once; recomputed, a short chain is a few products.
_MANY_CARRIED = """w = matrix(sin(seq(1, 16 * ncol(X))) / 99, rows = ncol(X), cols = 16); memory = X %*% w
for (i in 1:$iterations) { w = w - $step * t(X) %*% (memory - y) / n; memory = abs(memory - X %*% w) }"""
_TWICE_CARRIED = """w = matrix(sin(seq(1, 16 * ncol(X))) / 99, rows = ncol(X), cols = 16); high = abs(X %*% w); low = -high
for (i in 1:$iterations) { w = w - $step * t(X) %*% (high + low - y) / n; score = X %*% w; high = max(high, score); low = min(low, score) }"""
# A partner holds every row, so next to nothing of what it keeps fits in its memory.
AT_A_PARTNER = """
bureau = read("bureau"); inside = bureau[, 40] - $middle < 0.45
X = removeEmpty(target = bureau[, $first:$last], margin = "rows", select = inside)
y = removeEmpty(target = bureau[, 39] > 0, margin = "rows", select = inside); n = nrow(X)
"""

GRAM = [{"gram": "scan"}, {"gram": "sites"}, {"gram": "centre"}, {"planner": "naive"}]
ROWS = [{"rows": "recompute"}, {"rows": "keep"}, {"rows": "fuse"}, {"planner": "naive"}]

# The last columns are rare categories, for which the gate withholds cells of X'X.
WIDE, NARROW, THIN, RARE = (1, 360), (1, 12), (1, 4), (1, 400)


@dataclass(frozen=True)
class Setting:
    rtt_ms: float
    mbit: float
    site_memory: str = "64MiB"

    def __str__(self) -> str:
        return f"{self.rtt_ms} ms, {self.mbit} Mbit/s, {self.site_memory}"


@dataclass(frozen=True)
class Pair:
    title: str
    script: str
    args: dict
    alternatives: list[dict]


def _pair(title, loop, columns, iterations, alternatives, target="margins", read=AT_THE_LENDERS) -> Pair:
    args = {"first": columns[0], "last": columns[1], "iterations": iterations, "step": 1e-4 if columns == RARE else 0.01, "Y": target}
    return Pair(f"{title}, {iterations} iterations", f'{read}{loop}\nwrite(w, "w")\n', args, alternatives)


PAIRS = {
    Setting(80, 1000): [
        _pair("linear, wide", _LINEAR, WIDE, 2, GRAM),
        _pair("linear, wide", _LINEAR, WIDE, 100, GRAM),
        _pair("linear, narrow", _LINEAR, NARROW, 10, GRAM),
        _pair("linear, rare categories", _LINEAR, RARE, 40, GRAM),
    ],
    Setting(1, 1000): [
        _pair("linear, wide", _LINEAR, WIDE, 3, GRAM),
        _pair("linear, wide", _LINEAR, WIDE, 300, GRAM),
        _pair("linear, rare categories", _LINEAR, RARE, 200, GRAM),
        _pair("carried", _CARRIED, WIDE, 60, ROWS),
        _pair("updated score", _SCORED, WIDE, 60, ROWS, "defaults"),
        _pair("earlier scores", _STACKED, NARROW, 60, ROWS, "defaults"),
        _pair("16 updated scores, narrow", _MANY_SCORED, NARROW, 30, ROWS, "defaults"),
        _pair("blend, wide", _BLENDED, WIDE, 60, ROWS, "defaults"),
        _pair("blend, thin", _BLENDED, THIN, 100, ROWS, "defaults"),
        _pair("blend at a partner", _BLENDED, NARROW, 40, ROWS, read=AT_A_PARTNER),
        # Around the point at which X'X begins to pay.
        _pair("linear, wide", _LINEAR, WIDE, 6, GRAM),
        _pair("linear, wide", _LINEAR, WIDE, 10, GRAM),
    ],
    Setting(1, 20): [
        _pair("linear, wide", _LINEAR, WIDE, 4, GRAM),
        _pair("linear, wide", _LINEAR, WIDE, 45, GRAM),
        _pair("linear, rare categories", _LINEAR, RARE, 45, GRAM),
        _pair("linear, rare categories", _LINEAR, RARE, 100, GRAM),
        _pair("carried", _CARRIED, WIDE, 25, ROWS),
    ],
    # X'X takes six seconds to cross this link, and an iteration's vectors less time than a pass.
    Setting(10, 10): [
        _pair("linear, wide", _LINEAR, WIDE, 25, GRAM),
        _pair("linear, rare categories", _LINEAR, RARE, 30, GRAM),
        _pair("linear, wide, counted from the data", _LINEAR.replace("$iterations", "min(n, $iterations)"), WIDE, 25, GRAM),
    ],
    # Next to nothing that is kept fits in memory.
    Setting(1, 1000, "4MiB"): [
        _pair("updated score, narrow", _SCORED, NARROW, 100, ROWS, "defaults"),
        _pair("blend, thin", _BLENDED, THIN, 100, ROWS, "defaults"),
        _pair("16 carried, narrow", _MANY_CARRIED, NARROW, 6, ROWS),
        _pair("16 carried at a partner", _MANY_CARRIED, NARROW, 6, ROWS, read=AT_A_PARTNER),
        _pair("16 carried, narrow", _MANY_CARRIED, NARROW, 30, ROWS),
        _pair("32 carried at a partner", _TWICE_CARRIED, NARROW, 6, ROWS, read=AT_A_PARTNER),
    ],
    # This loop is no descent, so its twins go to every site under any plan.
    Setting(5, 10): [_pair("power iteration, wide", _POWER, WIDE, 20, GRAM)],
    Setting(5, 20): [_pair("power iteration, wide", _POWER, WIDE, 20, GRAM)],
}
