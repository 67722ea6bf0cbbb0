# An attack on the rules for versions

Component: disclosure. Status: record.

The design for rolling books lets a site serve a new part of its rows if the part has *cover*: rows that were never served, plus the
smaller side of each class of rows that it splits. Its proof is about totals of one unchanging column over one family of sets.
The engine releases more than that: sums over defaults, X'X, amounts by bin. So each gap between the proof and the engine was tried before
anything was built, by someone who had not designed the rules.

## Run in NumPy

A leak is a combination of the released sums that is zero in all rows but one or two. The search is exhaustive, with a threshold of 3
for the drawn histories and 50 elsewhere. These are models of counts, and not the engine.

**One record for rows and another for defaults leak.** The design keeps them apart. But sums over rows and sums over defaults lie in one
space. If 60 written-off loans and one repaid loan leave, both records see enough cover, and the difference of the two is the repaid row.

| Records | Histories that leak, of 1,500 | Versions served, of 7 |
|---|---|---|
| Rows, and defaults | 221 | 4.41 |
| Rows, defaults, and non-defaults | 64 | 4.33 |
| One, whose groups are each part's defaults and its non-defaults | 0 | 3.95 |

The first guess was that a third record would do. It does not, since a loan moves from one record to the other when it defaults.

**A correction gives a whole row.** A part needs no cover if its total "follows from those served", and corrections count as no change.
With 1,000 old loans, 100 new ones as a part of their own and one corrected cell, X'X of all, less that of the new loans, less last month's,
is the correction times the borrower's row. All six cells came back to 2e-12. Remedy: a part without cover must have unchanged cells.
Corrections must not give cover either, or every loan's new balance would hide one departure's income.

**"New since the view's last version" is too weak.** The view by sex goes from version 1 to 3, with 150 new rows in a bin for each sex. The whole book
was served at version 2, and that bin has one row since. Men plus women, less the whole at version 2, gave that row's amount.
Remedy: new means new since the last version that any view has served.

**A part for the newest loans gives the departed by bin.** Last month's book plus the newest loans, less this month's book, is the loans that left.
Of 5,000 loans in eight bins, served every four months, 8 amounts were exposed when 0.05% left each month, and none at 0.4% or 2.5%.
Remedy: such a part may only be counted.

## By reasoning only

| Route | Smallest remedy |
|---|---|
| A corrected grade moves one borrower between bins, and a sparse column may have one new value | Every set that a sum tells apart needs enough new rows, if it has any rows, as before |
| Old rows under new keys, or a withdrawn batch published again, look as if they had never been served | Keep the look through new keys, and keep departed rows in the record |
| An erasure has a cover of one | No view answers from the erased version until it has cover, and repeats end too |
| Folds that are drawn anew give fresh equations for a part whose rows have not changed | Keep folds fixed by key |
| A partner's new scores move a few people between bins | Allow only the edges that enough people have crossed |
