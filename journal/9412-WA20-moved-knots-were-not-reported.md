# WA20: A repair moved knots and edges in silence

Component: library. Status: current.

**Found by:** an independent model-run test of the [repairs](9410-repairs-for-thin-cells.md), before they were released.

**How it showed.** The same spline had other knots for a rare label than for an amount, with no warning and an empty `repairs_`.

**Cause.** A fit chooses its knots itself, so a move was taken for no change of what was asked for. The manual promised a warning.

**Fix.** `repairs.dml` warns of each move, and `repairs_` has "knot moved" or "edges moved". It costs nothing.

**Tests.** `test_repairs.py`: `test_a_splines_thin_knots_move_to_rounder_edges_while_there_are_any` and `test_the_edges_of_a_weighted_fit_move_too`.
