# L3: no job displaces another

Component: ledger. Status: current.

Found by the check of the promises, as D38.

**How it showed.** Ended jobs are promised 30 days, or 100,000 jobs or 64 GiB in all. After [0503](0503-each-analyst-has-a-share-of-the-ledger.md), an analyst whose share was
full lost their own results after 7 days, with the ledger half empty.

**Cause.** A new job could displace its own analyst's older ones.

**Fix.** That rule is gone. Only age forgets a job, and an analyst whose share is full gets 429.

Displacing only once the totals are reached was considered. One analyst could then fill the whole ledger, and leave each of the others the least share.

**Tests.** `RetentionTest.aFullShareDisplacesNoJobBeforeItsThirtyDays`. Two tests had relied on displacement: `anAnalystGetsRoomOnlyAsTheirJobsExpire` now asserts that there is none,
and `LoneCoordinatorTest.theDiskHoldsOnlyWhatIsRetained` lets its jobs expire.

**Cost.** Availability: an analyst who fills a share waits for up to 30 days, where it was 7. So a share is now a month's jobs: 50,000 for one analyst alone, and about 500 each
if 200 are equally busy. Displaced results no longer linger in packs, which could take five times the limit.
