# A special code stays apart from real values

Component: library. Status: current.

Bug V5.

**Showed.** A score has the codes -9, -8 and -7. The wanted edge -7 moved to -8, the nearest possible one, so that code shared a bin with real scores. The edge 0 was possible, and parts exactly the rows that were meant.

**Fix.** A wanted edge within a bin moves to the end that takes it past fewer rows. That needs a number amid the bin's rows.

| Source of that number | Verdict |
|---|---|
| A probe of the rows up to the wanted edge | lets an analyst aim a threshold at one row |
| The bin's mode, or the range that the partition found | a small bin has no mode, and a bin that was merged for a label has neither |
| **The mode, or else probes on round numbers within the bin** | chosen. They do not depend on the wanted edge, and only calls with edges pay for them |

**That was not enough.** With it alone a histogram was right, and a fit by weights of evidence still moved -7 to -8. The merge for a label starts from ten equal shares, and had put the code with the lowest scores before any edge was chosen.
That merge may not depend on the wanted edges, or two tables could be subtracted. So it now first cuts where a code may end: at an empty stretch as wide as ten usual bins, and after a last negative value such as -1.

By a reading of the code, the partition had the same fault at sites that admit any script. Among equally many cuts it took the earliest, so a thin upper tail joined a high code. It now prefers the cut before the longest empty stretch.

**Left.** `bins=10` asks for equal counts, so a code with less than a tenth of the rows may share the outermost bin, as in pandas. A code with too few events still joins its neighbour.

**Tests.** `test_an_edge_in_an_empty_stretch_moves_no_row` and `test_a_fit_keeps_a_special_code_apart_from_real_values`.
