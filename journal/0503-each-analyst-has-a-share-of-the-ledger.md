# Each analyst has a share of the ledger

Component: ledger. Status: current.

**Bug L3.** One analyst's 100,000 empty jobs made the ledger forget everybody's results, minutes after they were stored.

**Cause.** Over the limit on jobs or bytes, the oldest job went, whoever's it was and however young.

**Fix.** Before its 30 days a job goes only to make room for its own analyst's later jobs, and never in its first 7 days.
An analyst whose share is full of such fresh jobs gets 429. A share is as much as is still free, so one analyst can take
half, 200 get a 201st each, and nobody needs to know how many there are. It is never less than a 256th of the whole.
A result's size is not known in advance, so a job that ends when its analyst's bytes are over fails as `LIMIT_EXCEEDED`.

Dropping from whoever holds most was considered. It still lets one analyst's jobs delete another's.

[Since then](1303-no-job-displaces-another.md) no job is displaced at all.

**Test.** `RetentionTest`.

**Cost.** Availability: an analyst who fills a share waits for up to 7 days, and one analyst alone keeps 50,000 jobs or
32 GiB, half of what was possible. Disk: the least shares can take the total past 64 GiB, by 256 MiB an analyst and the results
of running jobs. A pack stays until its last job goes, so displaced results may take up disk for their whole 30 days: at
worst, five times the limit.
