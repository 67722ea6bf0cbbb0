# C17: `site(...)` in a formula took a name that is no site's

Component: library. Status: current.

**Found by:** an independent model-run test of the clients.

**How it showed.** `where=!site("A")`, at sites `a` and `b`, counted all the rows.

**Cause.** Only the form of the name was checked, and a site that does not exist holds no row.

**Fix.** The coordinator compares it with the dataset's holders when it binds the arguments, and lists them. A site cannot, since it knows only itself.

**Cost.** A formula cannot name a site that the job's `sites` leave out.

**Test.** `test_a_misspelt_site_is_refused`.
