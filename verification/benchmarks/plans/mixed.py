"""A loop that carries three row-length values, for which no one treatment is the best."""

from .pairs import ROWS, Pair, Setting

# `score` is linear in the data, and can be fused. `memory` has a recipe that grows, and should be kept. `level` is needed
# in only one more iteration, and takes less time to recompute from four columns than to write and read back.
_SCRIPT = """
bureau = read("bureau")
X = bureau[, 1:12]; Z = bureau[, 13:16]; y = bureau[, 39] > 0; n = nrow(X)
w = matrix(sin(seq(1, 12 * $models)) * $middle / 50, rows = 12, cols = $models)
v = matrix(cos(seq(1, 4 * $models)) * $middle / 50, rows = 4, cols = $models)
score = X %*% w; memory = y; level = abs(Z %*% v)
for (i in 1:$iterations) {
  last = level
  level = max(Z %*% v, Z %*% (v / 2))
  move = 0.01 * t(X) %*% (sigmoid(score) - memory) / n
  v = v - 0.01 * t(Z) %*% (level + last) / n
  w = w - move
  score = score - X %*% move
  memory = 0.9 * memory + tanh(bureau %*% matrix(sum(w) / 40, 40, 1) - memory)
}
write(w, "w"); write(v, "v")
"""

PAIRS = {
    Setting(1, 1000): [
        Pair("three values of up to 16 columns, 30 iterations", _SCRIPT, {"models": 16, "iterations": 30}, ROWS),
        Pair("three values of up to 4 columns, 40 iterations", _SCRIPT, {"models": 4, "iterations": 40}, ROWS),
    ],
    Setting(1, 1000, "4MiB"): [Pair("three single columns, 40 iterations", _SCRIPT, {"models": 1, "iterations": 40}, ROWS)],
}
