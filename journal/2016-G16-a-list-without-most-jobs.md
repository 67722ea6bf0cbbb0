# G16: a flipped bit dropped most of an analyst's jobs from the list

Component: ledger. Status: current.

Found by an independent model-run test of damaged ledgers. The list gave 5 of 20 jobs with status 200. It rests on the index `by_analyst`, which has no twin.

The check at each start ([G6](2006-G6-one-database-deletes-both-copies.md)) finds such a bit. For one that flips later, `JobRows.newestOf` requires a page to be in order,
and to add up, with the entries before and after it, to the analyst's count in `shares`. A twin index would be cheaper to read, but every ledger, backup and snapshot would need a migration.

Cost: each page counts the analyst's entries in the index, which took 20 to 30 ms for 200,000 jobs. Test: `OneDamagedCopyTest.aListThatLacksAJobIsRefused`.
