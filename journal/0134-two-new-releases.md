# Two new things that a site releases

Component: testing. Status: current.

**Problem.** Sites now send the size of a sum that cancelled (`0099`) and the count behind a `Bound` (`0096`). Someone who
wrote neither held both against promise 3 and `0004`. This is from reading the gate; no attack was built.

**The size of a sum that cancelled.** It leaves only with a cell that was cleared, and rests on that cell's rows.

- *Being a power of two protects nothing.* A coordinator can rescale the terms and ask again, and gain a bit each time. So
  it was judged as if it were exact.
- *Where the cell was counted exactly,* it is the sum of the magnitudes, which passes rules 3 and 4 whenever the cell does.
  Rule 5 is not applied to it. Terms of +1 and -1 with one 3 among them pass, where `sum(abs(v))` would be refused. But that
  vector's own sum already gives the 3 away, as in `two-constants-but-one`.
- *Where a certificate cleared the cell,* it adds up the magnitudes of about 128 batches of neighbouring rows, which no script
  could ask for. A batch may have under 50 rows. But the total has cancelled, so no batch is more than half of it, and nobody
  outside chooses the batches. Making one batch stand out takes a spike, and a spike shows in a plain sum too.
- *In a table of moments* (`0132`) it is the weighted squares of a column about its pivot. They follow from the column's
  released sum and its variance, and `ColumnAudit` judges that variance on both sides of every table. A column that fails is
  withheld whole, and a withheld cell brings no size.

**The count behind a bound.** It is either an ordinary sum that the gate judges, or the site's number of rows, which is
announced anyway. Whether it is refused tells if 1 to 49 rows pass a limit. That is the attack by refusals, which finds a
maximum and is conceded.

`0096` says that the answer is the same with and without a pass. There is one exception: a value with a narrow filter
inside is refused by a pass, and is answered if the ranges prove it. Which of the two happens depends on a column's range
and on nothing else about the filtered rows, so it is the same bit again.

**Verdict.** Neither is a row, nor an aggregate of under 50 rows, and neither opens a kind of attack that
`docs/security.md` does not list. Neither reaches an analyst, except as a job that completes or fails.

**A later change to the gate.** A constant over a vector is no longer judged as a filter by itself (`0130`). If the vector has two
values, so has the quotient, and it is judged wherever it multiplies, chooses or is summed. It passes only where it is added to
something else, as the vector itself always did. That is the conceded spike.
