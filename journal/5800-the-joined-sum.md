# The joined sum, as it was built

Component: joins. Status: current.

**Problem.** A logit on a lender's and a partner's columns was the last model of the brief that Larkspur refused. A design and a prototype in exact integers existed, but nothing had run on a network.
The manual's page is [`docs/joined-logit.md`](../docs/joined-logit.md). This entry has the interface, where the code departs from the design, and what is left.

## The protocol interface

| In `site-masked` | Does |
|---|---|
| `Assignment` | one step's deal and fragment. Its `protocol()` picks the implementation from the deal |
| `Protocol` | `roots()`, `bufferBytes()` and `run(meeting, verdict)`. There are three: `Exchange` (the product), `TicketStream` and `JoinedPass` |
| `Meeting` | the handshake with the peer, the call to the dealer, the rows' cursor, and all that the watch thread asks |
| `RangeAdmission` | the one check of the host's range against the caller's keys |
| `Consent` | all that `PeerSession` needs to log a message and to ask the policy. The dealer has its own, `DealerCall` |

To add a protocol: give `Wire.Joined` or `Wire.Deal` a case, implement `Protocol`, and make its `AdditiveShare` in a class of `gate.joint`. At the coordinator `PairSteps` has the retries and the outage clock,
and `MaskedBuild` and `JoinedPair` show its two uses. The first cut of the interface had `silence`, `mustEnd` and `disconnect` on `Protocol`. All three would have been written again for each, so they moved to `Meeting`.

## Where it departs from the design

| The design | What was built | Why |
|---|---|---|
| Three terms go to the coordinator | The dealer gives its term to the table's owner at the stream, under a pad that the peer takes off | A ticket becomes two shares. The dealer needs no coordinator, no ledger and no membership, and a dead one delays no other job |
| A new `Fragment.JoinedSide` for approvals | Each site is sent its own gradient as an ordinary `Cross`, and reads the columns, label and coefficients out of it (`LogitGradient`) | The policy, `PartRule` and the gate judge the very thing that is then run. The library and approvals needed one line. It costs a scan a pass |
| The lender holds the residuals and passes them on | Each site sends its share less its own q | One swap in place of two messages in turn, with the same bytes |
| A score is opened in 7 bytes | 8 | One word. 134 bytes a row in place of 133 |
| 14 terms by Chebyshev's points, for each reach | 18 terms of Taylor's series, for scores within 64. Beyond that a count of bits | One table of 1.2 MB for every reach, with the same bits on every machine |
| A broken pass repeats with the next ticket | Any broken try streams again | One rule for every fault. A round trip that the coordinator repeats takes the next ticket |
| Cover is a Gaussian double | and uniform bits below it | Its deviation is up to 2^70 of the sum's last place, so a double alone would leave the sum's lowest 17 bits bare |

**The label is only partly certified against the partner's columns.** Taking the curve out of `sigmoid(s) - y` leaves y, so the strictest reading asks for Z'y as a masked product. A flag of 3% and defaults of 7% share 9 rows at a lender
of 4,200, so that would refuse most real books. A local logit's gradient is not judged so either. The manual says what the gradient at zero tells.

At first it was not certified at all, and that leaked under the library: a label of 350 misses and one hit gave that person's score. Now the stream names the label (`LogitGradient.streamed`), and its tickets serve no other.
Each class must share none or a threshold of rows with those in which a linked column has a value, and none or more than two people's with a column that is no flag. So a lender with a few dozen defaults is now refused.
Not covered: flags; an unlinked column that is mostly one value other than zero, as after a fill; and one amount that dominates the few that a class shares.

With the only dealer cut off in the middle of a fit over 14 lenders, the job ended 170 s later with `SiteUnreachable`, and a hint that names the dealer (one run, on a loaded machine).

## Measured

Three lenders and 60,000 rows, 4+3 columns, 20 ms, all nodes on three busy cores. These are not timings to compare with the design's.

- Twenty steps of a hand-written descent agreed with the pooled run to 7e-14 in every coefficient, with 42 passes and 4 streams. All audits were clean. It worked on the first run.
- A pass took 0.4 s at the largest lender, and its reply to the coordinator has 233 bytes.
- The sigmoid's worst error over every cell's edge and every reach is under 2e-12, and its mean over 40,000 equal rows under 1e-14 (`SharedSigmoidTest`).

## What is left

- **Validation** (the histogram of the first design), standard errors and the Hessian, the loss, weights, a partner's filter, and a second partner. All are refused before a row is read.
- **A secret count in each pass.** Without it the floor refuses a partner's uncentred flag under a lender's filter, and narrow cohorts of small lenders.
- **Speed.** A lender's passes of one round trip run in turn, each on new connections, so a loop pays about ten round trips for each run. The partner evaluates its own gradient over all its rows once for each lender.
  X'Z is not in the stream. Nothing has been timed on 2.1 million rows.
- Tickets, at most 32 MiB a site, are not charged to `WorkMemory`.
- The promise checker runs no joined fit, and nobody else has tried to break the protocol. The search for rows in last digits was not repeated against this code.
