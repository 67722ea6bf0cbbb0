# U13, and three known issues that were limits

Component: jobs. Status: current.

**U13.** `remove-site` begins a term without the site, while submissions are still being planned on the catalog of before. The planner asked for that site's rates, and got a 500. It now gets the assumed rates: the job plans again when it runs.
Making the planner's view immutable would also have done, but `holds` and `shares`, its other questions, already answer for a site that is gone.

| Id | The marked test asked for | Why that was wrong | Now asserted |
|---|---|---|---|
| T2 | A failure by 130 s | The brief sets only a lower limit. The 120 s count from the first break, since a long try that then breaks may have been a long pass | Not before 120 s, and by name at 140 s. That test existed, so the marked one is deleted |
| H1 | No sixth leader | A kill by the kernel looks like a restart, and five restarts must not fail a job | The count passes the limit at the 21st leader, and not at the 20th |
| G24 | No stop for a version that the old release had erased | It looks just like a version that was lost | The stop, its advice, and that the consent ends it with the site's own version |

`ForgottenVersions` guessed at such versions by trying up to 30,000 combinations of old tables ([3602](3602-G24-a-publication-between-two-upgrades.md)), and is deleted. It served only a site from before 0.3.0 that publishes between the coordinators' upgrade and its own.
Such a site now needs one consent unless it goes through 0.3.0. It loses nothing, and the changelog says so.
