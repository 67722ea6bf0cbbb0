# I3: running an append twice added a month twice

Component: import. Status: superseded by [5101](5101-I40-I7-an-append-needs-a-stored-key.md).

**Found by** an independent model-run test of importing and publishing.

**How it showed.** Two datasets without keys differed in length by exactly one month. The same append, run again, added that month to the shorter one: a mean of 222 for 177.

**Cause.** Rows that were recognised as a repeat were added all the same if that made two datasets equally long. That guess was meant for joins by position, which do not exist.

**Fix.** The guess is gone. A recognised repeat refuses the whole folder, unless the owner passes `--allow-repeated-rows`.

**Tests.** `AppendTest.aRepeatedAppendAddsNothingToADatasetThatIsAMonthBehindAnother`.

**Cost.** A month of labels without keys that equals an earlier month's needs the flag.
