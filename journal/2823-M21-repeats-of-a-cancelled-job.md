# M21: Repeats of a cancelled job

Component: jobs. Status: current.

**Found by** an independent model-run check of clients' records against the promises.

**How it showed.** A repeat of a cancelled job was accepted, and ran. After a publication the same `request_id` got 422. And a repeat that was cancelled before it had pinned could itself be repeated, on the old versions.

**Cause.** The guard ran before the request's id was looked up. It also read the versions that the job had reported, and not those that the new one would pin.

**Fix.** It reads the new job's, and only for a request that is new.

**Test.** `ApiTest.aCancelledJobIsRepeatedOnlyOnTheCurrentVersions`. Its second cancel may come after the repeat has pinned, and then shows only the first fault.
