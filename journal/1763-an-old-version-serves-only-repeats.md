# An old version serves only repeats

Component: disclosure. Status: current.

**Problem.** A site deleted a version when its last job ended, so nobody could repeat last month's run. But an old version that answers new questions lets an analyst subtract two months at will.

A repeat opens as a resumed attempt does, with a version for each site. Until now a site gave any version that it held to any attempt that named it. It now wants its own record, for both.

| The record | Verdict |
|---|---|
| The coordinator's word | The site is to check for itself |
| The boundary log's line `opened` | It is durable, but its segments are archived, and finding one job means reading them |
| A token that the site signs and the ledger keeps | No state at the site, but a new release, and new fields in the reply and the ledger |
| A file for each version, analyst and call, with a line for each job | Chosen. One append as a job opens, and one read for a repeat |

The append is not synced, since every job of a burst would wait for it. A power cut may so lose the last seconds' lines. Those jobs then cannot be repeated after the next publication, and nothing is admitted by mistake.
A step that reaches a restarted site names no sites, so it is held to the analyst, script and arguments alone.

**A count, and no time.** `kept_versions` is in the policy, so it changes without a restart. A time would need each version's date on disk, and would not bound the space. A policy that cannot be read admits nobody, but keeps its last count,
or a typing error would delete a year.

**The plan is the first run's.** Planning a submission uses today's catalog, which may lack the job's columns. The run itself always planned on what it had pinned.

**The metric** `larkspur_site_versions` shows a pin that leaks. So versions that are merely kept have a metric of their own.
