# J11: a joined fit's standard errors were returned wrong

Component: joins. Status: current.

**Found by** a model-run check of the joined fit, in [8970](8970-a-joined-fit-can-be-returned-wrong.md). Beside far outliers about one returned standard error in 250 was over 1e-9.

**Cause.** The noise in a Hessian's cell was estimated from the gaps between mirrored cells, which can be small by chance, and which the diagonal lacks.

**Fix.** Each cell carries the deviation that the sites state, as [9510](9510-a-joined-fit-knows-its-noise.md) describes. `HessianNoise` is deleted.

**Test.** `JoinedLogitTest.alsoWhereTheirMirroredCellsShowLittleNoise`, which has lost its mark.
