# M5: a repeat failed though every site kept its version

Component: jobs. Status: current.

**Found by** an independent model-run test of a site's disks.

**How it showed.** A job that found a further holder while it pinned could not be repeated after a publication. And a library job's repeat failed once a name among its arguments had become a column as well as a dataset.

**Cause.** The site noted only the first list of the job's sites. The coordinator resolved a repeat's names in today's catalog.

**Fix.** The site notes the job again when it pins again. A job's report keeps the datasets that it pinned, and a repeat opens those. Jobs that ended before the upgrade still use the catalog.

**Tests.** Two in `OldVersionsTest`.

**Cost.** A few bytes in each stored report.
