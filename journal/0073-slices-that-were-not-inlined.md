# Slices that were not inlined

Component: scan. Status: current.

**Problem.** The first burst on separate machines (2.1 million rows, Zen 5) had a p99 of 213 s, and the largest lender
was 73% idle. A lender with two thirds of its rows had used twice its CPU. On one machine this had been invisible,
since all sites share the cores.

**How we knew.** JFR, at five lenders. At four, 98% or more of all allocation was `NativeMemorySegmentImpl`, and
`asSlice` alone had 40 to 47% of the samples. The kernels slice a segment for each strip of each row, and count on the
compiler to make that free.

**A wrong guess.** One stack showed `MappedMemorySegmentImpl.dup` inside a kernel, so we blamed a call that had seen two
classes. `5960cea` hands out a table's mapping as a plain segment. Four of four lenders still allocated. The change
stays, since it takes a test of the class out of the loops, but its own effect was not measured.

**The cause.** `PrintInlining`, at seven of seven lenders: `asSlice ... failed to inline: low call site frequency`. The
call is in the innermost loop, so the profile that the compiler read was misleading. We did not find out why. A kernel
is compiled once, so the site stays slow for life.

| Options | Result |
|---|---|
| `-XX:CompileCommand=inline` for `asSlice` and `dup` | no segment among the top allocations, at four of four lenders |
| Kernels that index one segment, with no slices | not tried: it brings back the bounds checks that slices remove |

| The burst, one run each | p99 | CPU seconds of all sites |
|---|---|---|
| Before | 213 s | 4,552 |
| `b19d5ad` | 86 s | 2,384 |

Other changes to the scan landed between those two runs. A cleaner comparison was one burst with the flags on every
second lender. Early in it, two lenders of 63,000 rows had made 157 passes for 24 CPU seconds with the flags,
and 76 for 32 without.

**Weakness.** The flags name classes inside the JDK. If those are renamed, the flags will silently do nothing. After a
change of JDK, look at `jfr view allocation-by-class` for a site that started cold, not for a benchmark.
