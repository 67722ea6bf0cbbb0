# The burst beyond memory

**Question.** With 21 million rows that do not fit in the sites' memory, and disks held to 180 MiB/s a core, how long does a lone descent take, and what is the burst's p99?
What does that come to at 2.1 billion rows, with 16 cores a site? The aims, on the tape, are 30 minutes and 5 hours.
One machine cannot say: its 17 sites share one disk and one page cache, and the reference answers alone need more memory than it has.
