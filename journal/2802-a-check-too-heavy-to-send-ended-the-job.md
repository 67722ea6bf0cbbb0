# A check that was too heavy to send ended the job

Component: jobs. Status: current.

**Found by:** `LongChainTest`, in the whole suite, after E2's fix.

**How it showed.** A loop that carries a value through 150 products with factors of 256 KiB failed with "one round trip would send a site more than 32 MiB".

**Cause.** The ranges now follow every run to its end, so the sites are asked to check its late aggregates too. `SiteChecks` weighed a check's ranges, but not its recipe's matrices.
That was inferred from the code, and the test passes with the fix. No trace was taken.

**Fix.** It weighs both. A check that no round trip holds gets no reply, like one that a site does not admit, and the thorough check stands in.

**Cost.** The test takes 130 s beside the rest of the suite. Matrices that several checks share are weighed once for each, so heavy checks take more round trips than they need.
