# The noise on a joined Hessian's diagonal

Component: joins. Status: current.

**Problem.** A check of the joined fit found standard errors that were returned 3.1e-9 off, with a stated 7e-10, beside a column with a peak of 45 deviations.
A cell's cover grows with the peaks of both its columns. Every cell was given the mean difference between mirrored cells, which never sees a diagonal's squared peak.

| Option | |
|---|---|
| Have the sites tell the coordinator their peaks | Exact, but a new release about each column's most extreme row |
| Fit each column's share to all the differences | Changes every cell's error, and may lower some |
| **Raise only the diagonal:** the row's noise, times its ratio to the other cells' | Chosen. No error is stated lower than before |

On the 30 draws that showed it, 8 were returned and 3 of those were wrong. Now all 30 are refused. The fits of `core/joined-logit` and `tools/partner-models` still pass.

**That only narrowed it.** In fresh draws 4 of 1,010 returned results were still over 1e-9, since few mirrored cells can agree by chance ([8970](8970-a-joined-fit-can-be-returned-wrong.md)). J11 stays open, and that entry has the cure: the cover's known deviation as a floor.

**Open: J12.** Where two columns nearly repeat each other, the error lies along one axis, and both descents and their last steps can be small there by chance. One such fit was returned 1.3e-9 off.
The gradient's noise along the other axes would show it, but `JoinedFitting.errorsAlong` caps that at the error that was seen, since columns with high peaks would otherwise be refused. Each column's own noise is the cure for both.
