# M8: A job that ran before 0.2.0 could not be repeated after the next publication

Component: store. Status: current.

It was among the project's own known issues, with a test that was expected to fail.

**How it showed.** The repeat failed with `VERSION_UNAVAILABLE`, though the site kept the version.

**Cause.** An old version serves only the jobs that it is noted to have served, and sites began to keep those notes in 0.2.0.

**Fix.** Before its store is migrated, a site notes the jobs that its boundary log shows it to have opened (`ServedJobsFromLog`). Those lines name the job, analyst, version, script and arguments, but not the job's sites.
So such a note holds for any sites. An analyst gains nothing by that, since a repeat takes its sites from the ledger.

**Cost, and what is left.** The first start after the upgrade reads that part of the log. A job gets no note if its line is only in an archive, or is so old that it names no script. Noting it for any script was rejected: a coordinator could then ask an old version anything.

**Test.** `OldVersionsTest.aJobOfAReleaseThatKeptNoNotesCanBeRepeated`. In one run outside the suites, a job of a real cluster at `46d2fcaa` gave its first answer again after the upgrade and a publication.

**Later.** The archives are read too, if they are mounted (`OldVersionsTest.soCanOneWhoseLineIsOnlyInAnArchive`). For a line that names no script there is nothing at the site to read.
