# ER11: a range of exactly 50 people refused an erasure

Component: joins. Status: current.

**Found by** an independent model-run test. The partner could not erase one of them, and so the person stayed in every range.

**Cause.** `LinkRule` judged an erasure as any other publication.

**Fix.** A range that breaks the rule in an erasure is stored without the person, and kept from jobs. Its next link is judged anew, although its table is the same.

**Test.** `LinkingTest.anErasureThatLeavesARangeTooFewPeopleGoesThroughAndKeepsThatRangeFromJobs`.

**Cost.** That lender cannot be joined until it has enough known people again.
