# One call of the client sees one version of each site

Component: library. Status: current.

Bug W5.

**Showed.** With a publication in the middle of a call, `cross_validate` fitted on one version and validated on the next (an AUC of 0.14 for 0.86),
`psi` compared two versions, and `means` read another column by its old position.

**Cause.** Versions were compared only among the jobs of one `Survey`. Nothing compared them with the catalog, from which the scripts take positions,
codes and row ranges, and some calls made several surveys.

**Fix.** Each public call takes one `Snapshot`, and all of its jobs go through it. A result of another version, or from another set of sites, is
dropped. So is an error, if the catalog has changed since. The call then starts again, three times in all, before it raises `VersionUnavailable`. The
coordinator reads the catalog again if a version changed while it was reading. The snapshot also passes an interrupt on to the call's other threads,
whose jobs used to run on.

**Test.** `test_one_version.py`.

**Cost.** A call that meets a publication does its work again. A failed job costs one more request for the catalog.
