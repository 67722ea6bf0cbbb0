# Naming a refused column by asking again

Component: disclosure. Status: current.

**Problem.** "A summed column is the same in all but a few rows" named none of 15 columns, in a script that the analyst had not written.

| Option | Verdict |
|---|---|
| The site names the cell that failed | a new release to argue about. The cell is one of a rewritten fragment or of a shared table, so every rewrite would have to map it back |
| The client bisects with further jobs | helps only Python, and cannot see inside a script |
| The run asks column by column before it fails | chosen |

The questions are ones that the analyst could ask, so nothing new leaves, and neither sites nor planner changed. They come in up to four round trips: the
filters, each column's sum, its square, and its product with the other factor. The first round with a refusal decides. A column is traced through its
recipe to the dataset's own, and a comparison with a code gives the level. The price is those passes, for a job that fails anyway, and sums in the log
that nobody saw.

`ifRefused` is the same idea for scripts: a node that survives its input's refusal. A first version let every refused variable wait until it was used. A test
showed that a loop of 300 iterations then ran to its end before the job failed, so only scripts that call `ifRefused` wait.

Selecting a column of a wide recipe computed all its columns, which made k questions cost k^2. `RowExpr.column` moves the selection inwards.
