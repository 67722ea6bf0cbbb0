# How promise 1 is tested

Component: accuracy. Status: current.

**Problem.** A test of accuracy needs an answer that owes nothing to Larkspur, and a way to tell a hard job from a
wrong result.

**Design.** Every job is written twice, in DML and in NumPy. NumPy also runs it on eight shuffles of the rows, and the
largest change is that job's sensitivity. A returned result must be within 1e-9. A job that moves by less than 1e-12
must not be refused. Larkspur's own pooled mode shares its parser and its built-ins with the engine, so it is only a
second comparison, on a sample. So is SystemDS.

**The sweep.** 583 jobs on 4,000 by 30 at four lenders: condition numbers from 1e1 to 1e12, eight stopping rules, steps
on both sides of the stability limit, means up to 1e8 deviations, units from 1e-8 to 1e8, close fits, close eigenvalues,
singular systems, and lenders whose sums cancel. Seed 1, at `e93fdd4`:

| NumPy moves by | Jobs | Returned | Worst error | Refused |
|---|---|---|---|---|
| under 1e-12 | 305 | 305 | 3.9e-12 | 0 |
| 1e-12 to 1e-11 | 43 | 43 | 7.1e-12 | 0 |
| 1e-11 to 1e-10 | 21 | 19 | 4.9e-11 | 2 |
| 1e-10 to 1e-9 | 21 | 3 | 2.5e-10 | 18 |
| over 1e-9, or no finite answer | 193 | 0 | | 193 |

Two of the last were `TOO_FEW_ROWS`, and all the other refusals `NUMERICALLY_UNSTABLE`.

**Random scripts.** 2,000 well-typed scripts with cohorts, loops that depend on the data, branches, functions and left
indexing, over 50 random splits among two to five lenders. 1,935 completed, and the worst error was 4.3e-13. Eight were
`NUMERICALLY_UNSTABLE`, and NumPy itself moved by more than 1e-9 on each. 57 were `TOO_FEW_ROWS`. Most that were read
stack several filters, or clamp a column until it is almost constant; they were not recounted row by row.

**Found on the way.** SystemDS 3.3.0 rejected 18 of the first 60 scripts. Each called a function by named arguments and
left one to its default. Larkspur accepts that, so only the odd-numbered scripts do it, and SystemDS gets even ones.

## A wrong result, and its fix

Three more seeds of the sweep (1,749 jobs) returned one result that was 2.3e-8 off: `sum(y^2) - sum(beta * t(X) %*% y)`
after a close fit. A twin's noise is at most two units in the last place, so a rounded sum takes about five values.
When the output is one difference of two such sums, the twin often lands on the very same double, and the drift is zero.

The sweep was too thin there, so `test_cancellation.py` runs 300 one-pass variances at offsets from 1e4 to 1e7.

| Returned wrong, of 300 | Two twins | One twin, as a script of many passes has |
|---|---|---|
| Before | 0 | 23, the worst by 5e-4 |
| After | 0 | 0 |

- Louder noise, with the drift divided back down, was rejected without a trial. A CG run that stops early drifts as far
  under soft noise as under loud, so the division would let it through.
- **Chosen.** Where a central `+` or `-` cancels twelve bits or more, the twin's result is moved by a quarter to a half
  of the operands' last place. It then cannot equal the script's own. Whole numbers and zeros are left alone.

The same 1,749 jobs then had no wrong result (worst 4.3e-10), and none of the 927 stable ones was refused.

**Since closed** (`0097`): a difference that cancelled to exactly zero in both runs was taken for an exact zero.

**Still open.** A difference of literals that cancels six digits or more is treated as uncertain, though every engine would compute the same.
