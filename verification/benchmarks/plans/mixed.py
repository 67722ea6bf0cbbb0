"""A loop that carries three vectors, for which no one treatment is the best."""

from .pairs import ROWS, Pair, Setting

# `score` is linear in the data, and can be fused. `memory` has a recipe that grows, and should be kept. `level` is needed
# in only one more iteration, and takes less time to recompute than to spill and read back.
_SCRIPT = """
bureau = read("bureau")
X = bureau[, 1:12]; z = bureau[, 13]; y = bureau[, 39] > 0; n = nrow(X)
w = sin(seq(1, 12)) * $middle / 50; v = cos(seq(1, 12)) * $middle / 50
score = X %*% w; memory = y; level = z
for (i in 1:$iterations) {
  last = level
  level = z * (X %*% v) + (X %*% v ^ 2)
  move = 0.01 * t(X) %*% (abs(score) - memory) / n
  v = v - 0.01 * t(X) %*% (level * last) / n
  w = w - move
  score = score - X %*% move
  memory = 0.9 * memory + tanh(X %*% w - memory)
}
write(w, "w"); write(v, "v")
"""

PAIRS = {Setting(1, 1000, "16MiB"): [Pair("three vectors, 24 iterations", _SCRIPT, {"iterations": 24}, ROWS)]}
