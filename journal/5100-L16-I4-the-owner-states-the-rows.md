# L16, I4: The owner states the rows

Component: import. Status: current.

**Problem.** A subtotal could become a loan, and a second export of a part could count twice. Twelve classes searched for them by
chance, and each round found a narrower remainder. [3101](3101-I4-I7-K2-K16-what-no-file-shows.md) had shown why: each wrong file is some other owner's right file.

**Decision.** A real site takes an export only with a control total: its rows, as the source system reports them. The searches are gone.

**Measured** on the drawn books of `ControlTotalTest`, with plain identifiers for names: 5 to 600 rows, one to three parts, half of them with line
numbers for keys. The cells count books of 200 that were imported with the wrong rows. None of 1,000 honest books was refused in any column.

| Flaw | The searches, no total | Now, a trial without a total | Now, with a total |
|---|---|---|---|
| a subtotal of three loans, a third of them labelled so | 187 | 127 | 0 |
| a last line of means, a third labelled `Subtotal` | 92 | 114 | 0 |
| a heading | 131 | 200 | 0 |
| a line twice, a line lost, a second export of a part, an overlapping part, a part lost | 200 each | 200 each | 0 |

So the searches caught an eighth of these flaws, and the total catches all. A trial loses headings within the table, unlabelled means and
subtotals, and edited copies. The flaws were drawn to be hard: a subtotal of 150 amounts in cents was caught before, and in a trial is not now unless it has a label.
The main code lost about 2,000 lines and gained 800, of which manifests take 300 ([5102](5102-V2-manifests-are-read.md)).

## Where the number goes

| Option | |
|---|---|
| `rows` in the format file | Kept, since it was documented. But a format file replaced the old one whole, so a script that wrote `{"rows": 20250}` would have cleared `missing` and `dates`, and read 9999 as a score. A file with only `rows` now keeps the earlier settings |
| `publish --rows loans=20250` | Not built. It does not serve the first import, which no command starts, and the number would not travel with the export |
| `<dataset>.rows` | Chosen. One line of a script writes it, and it serves every path. A failed query leaves it empty, which is refused |
| a last line such as `(200 rows affected)` | Still checked, but no control total: the site refuses before it reads any file, since an import can take an hour |

The refusal names every file that is missing. It does not tell the export's own count, which an owner would paste in.

## What is a trial

`trial` in the site's settings, which the local cluster writes. A flag on `cluster publish` would not cover the first import, and would
give one site two rules. `run --pooled` has no site. Both check a total that is there.

## A site that has lost its store

A table that is rebuilt from `source_dir` must match to the bit, so it needs no total. A site that starts anew still has each dataset's rows
in `last-publication.json`, beside its log, and that count stands in for a stated one. Otherwise an upgrade would have stranded every site whose
`source_dir` is older than the rule.

## The checks that stay

The first plan let a stated number switch every check off, as before. But once the number is compulsory, some owners will take it from `wc -l`.
So two checks hold whatever is stated, where an honest file could hardly trip them:

- a label such as `North Total`, beside the sum of ten or more numbers above it;
- a part with just the rows of others, if 50 of them differ. Parts often have one length, so a copy in the place of a lost part keeps the count.

Without a total, a line `Subtotal` and closing lines such as `Average` or a note are refused too. A word that stands above a plain row is an ordinary value, or a rating of `Average` would stop a trial.

**Limits.** An extra line and a lost one cancel. A keyless text row whose cells are all empty is no row, so its export is refused for its count, and the message says so.

## Earlier cases

Of 27 end-to-end cases of earlier import bugs and of V2, 24 pass as they are. Three no longer set themselves up:

| Case | Why | Now held by |
|---|---|---|
| I3, a repeated append doubles a month | it appends without keys | `AppendTest.nothingIsAppendedWithoutKeys` and `anAppendThatIsRepeatedChangesNothingEvenAfterAnother` |
| I14, `part-10` is read before `part-2` | the same | `EachRowOnceTest.partsAreReadByTheirNumbers` |
| G13, a site begun anew serves an old export | it starts a real site without totals, as any such case will | itself: it passes once its exports have `.rows` |

`SubtotalsTest` is deleted, and so are the tests of unlabelled summaries, of edited or renamed copies, and of keyless appends. `ControlTotalTest` takes their place.
