# A tiny lender's row count

Component: disclosure. Status: current.

**Problem.** A lender with 20 rows withholds its count (`0101`). But a partner holds every key, so its count less the other
lenders' is 20.

**Who can work it out.** Not an analyst, from that dataset. A withheld dataset has no map, so the API lists no lender's
count of it, and its error has no number. `test_partners.py` now checks that. The coordinator can, since each site announces
its own count to it.

**Why no site can prevent that.** Take two consortia. In one, the tiny lender exists. In the other it does not, and the partner
merely knows 20 borrowers more. The partner and the other lenders hold the same rows in both, and by default hear only from the
coordinator. So they must answer alike in both. In the second their counts are lawful aggregates, and `nrow` must be
exact. So they give them in the first too.

| Option; none was built | Verdict |
|---|---|
| Sites keep their counts back while any lender withholds the dataset | they would hear that from the coordinator, the very party to be kept from it |
| The partner rounds its count | `nrow(Z)` and every mean would be wrong, and a sum of ones tells it anyway |
| Secure aggregation of the lenders' counts | the total of the others is all that the subtraction needs |
| The tiny lender does not say that it holds the dataset | jobs would run without it, and return a wrong answer |

It is differencing, of two lawful aggregates from different sites. It tells how many of the partner's keys no other lender
announces. The owners can avoid it: the partner publishes a lender's borrowers only once there are 50.

**What was worse, and is closed.** With masked exchange, the same subtraction gave the partner's *values*. A product tells the
host's column sums over the caller's range. A coordinator that built one with each of the other lenders had the sums over
the 20 rows that were left. There the host can see what is happening. `Cuts` refuses a range that ends within 50 rows of the
end of its table, or of the end of a range that it has served from that version.

**Left.** The cuts are kept in memory. A host that restarts or publishes between two builds misses a gap in the middle of its
rows. And if fewer than 50 borrowers move from one lender to another, their products are refused until the partner publishes.
