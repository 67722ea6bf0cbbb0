# H3: column means by segment killed a site

Component: scan. Status: current.

**How it showed.** Twelve jobs with 100 small segments of 400 columns each, or one at a threshold of 500, exhausted the heap.

**Cause.** A `Variety` holds up to a threshold of values until it has seen enough. There was one for each column, thread and cohort, and each was charged 96 bytes whatever the threshold.

**Fix.** The threads of a pass share one `SideEvidence`. It and all exact evidence are charged their worst case at the site's threshold, so passes wait for room. Exact sums
are batched by bytes, and let go of their evidence once it is judged. The cache of sides is weighed in bytes. Counting in constant space was rejected, since rule 5 needs the exact count.

**Test.** `EvidenceMemoryTest`.

**Cost.** A lock for each tile in the first pass over a cohort, and fewer such passes at once, most of all at a raised threshold.
