# WA19: One placeholder made serial dates numbers

Component: import. Status: current.

**Found by** a model's reading of [5201](5201-K16-a-kind-that-only-the-owner-knows.md), and shown by an independent model-run test.

**How it showed.** A real site asked for the kind of a column of dates such as 45322. With one cell of -1 it published them as numbers, and said nothing.

**Cause.** Any cell that was neither such a date nor one of three known placeholders ruled dates out.

**Fix.** The column may have one other value, whichever it is. A longer list of placeholders would miss the next owner's.

**Test.** Two more cases of `PossibleDatesTest.withoutASchemaItsKindIsAskedForOnce`, which failed before. The case that needs no label had one odd value in its last row, and now has two in its last two.

**Cost.** A new column of amounts from 10,000 to 65,999 and one other, such as limits of 5,000, 10,000 and 20,000, now needs a stated kind too.

**Still open.** Two placeholders of the owner's own rule dates out, and a trial asks nothing. Nor is a column asked about that the site has served as numbers, since incomes may fit in some month.
