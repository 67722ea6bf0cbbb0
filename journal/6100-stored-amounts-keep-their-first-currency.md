# Stored amounts keep their first currency

Component: import. Status: current.

**Problem.** A dataset that an earlier release stored has no currency, and took the configuration's at every start. A site that stated DKK at its upgrade, and EUR before its next publication,
pooled its crowns as euros ([5220](5220-a-second-look-at-totals-and-currencies.md) left that open, saying that nothing stored could tell). `UnitsRuleTest` showed it, with no disk, one disk and both disks lost.

**The rule.** An amount keeps the currency in which it was first served. Before a site serves a dataset without one, it writes the stated currency to `first-currency.json`, and reads it from there ever after.

| Option | Against |
|---|---|
| Record it in the version at the first start | The version's name is a hash of its units, so running jobs and repeats would lose their version |
| A field of the list of versions | The witnesses beside the boundary log do not hold that list. A site that lost both disks takes its old export for the missed version, and would relabel it then |
| Refuse to start with another currency | It needs the same record, and stops a site that has honestly joined the euro |
| **A file of its own, on both disks and beside each copy of the log** | One more file, at upgraded sites only |

A mistyped first currency is corrected as any other is: by publishing the dataset again in full. The log says so at each start while the two differ.

**Left.** A site that loses both disks and every copy of its log, and changes its currency in the same stroke, has nothing that tells. Its owner then imports the old export under the new currency, as any new site could.
