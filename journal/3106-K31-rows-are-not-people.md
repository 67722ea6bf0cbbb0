# K31: the rules count rows, and not people

Component: disclosure. Status: superseded in part by [5701](5701-the-gate-counts-people.md).

**Found by** a model-run review of the manual's limits. **Not mended.**

**The trial.** One of two lenders published 60 statements of Ann Lee among 3,000, with her name in a column. The draft printed her name as a level, and under the library `means` by that column gave her mean income.

**Why the site cannot tell.** The file is that of a branch with 60 borrowers, with another word in one column. Only the owner knows that the rows are one person's.
Counting people would need a declared column of persons, and a count of its different values for every cell that leaves. That is a new rule, where the promise speaks of rows.

An identifier named `id` is likewise a number like any other. A first row of nothing but text can pass for a header ([1411](1411-lines-files-and-names.md)). The owner reviews the draft, and `skip` settles both columns.
