# LK8: a respelt flag counted as changed rows

Component: store. Status: current.

**Found by** an independent model-run test. A month with 600 new good loans and one new default rightly waits. With the levels `bad` and `good` renamed it was served, and two calls of `means` gave that borrower's amounts.

**Cause.** A level that the new schema lacked was read as the other class, so every old default counted as newly matured. A flag that was inverted, or went from text to a number, did the same, and a renamed column was not compared at all.

**Fix.** `Spellings` matches each earlier value with the later one that its rows have, and the comparison, the copies of departed rows and a partner's refresh all read through that. A value with no counterpart matures nothing. [9103](9103-the-rows-decide-how-a-flag-is-spelt.md) has the choice.

**Test.** `SpellingsTest`, with eleven changes of spelling.

**Cost.** One more pass over the keys and the flags of both versions, unless the change is an append.
