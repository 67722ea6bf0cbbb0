# The interface of a version's certified groups

Component: disclosure. Status: superseded by [6400](6400-certified-groups.md).

*Agreed, and not built yet,* but for the counts of pairs.

**The problem.** Under the library, each job's sums are judged again in every segment, fold and batch, by a second query engine outside the scan. The library finds its bins by trial and refusal.
That costs more than the job, and refused 47% of a modeller's calls. Policy, gate, library and publication all change, so the thing that they share comes first.

**The rule.** A job selects and groups rows only by groups that its site has certified for that version and policy.

## The types

`Certificate` is taken by the gate's proof of a cell, so the class is `CertifiedGroups`, and the manual says *certified groups*.

    // site.policy; it holds counts, and never leaves
    record CertifiedGroups(DataVersion version, Lineage terms, List<View> views, PairCounts pairs) {
        Optional<Refusal> objectionTo(Fragment fragment);    // a lookup, before the scan; it reads no row
        GroupList listFor(Cohort cohort);
    }
    record View(Parts parts, List<Part> certified)           // the whole book is the first view
    record Part(long rows, Map<StoredColumn, Grouping> groups, Set<StoredColumn> outcomes, Set<StoredColumn> summable)

    // algebra.fragment; what the library asks, in one round trip
    record Groups(Cohort cohort, RowExpr columns) implements Fragment
    record GroupList(List<Grouping> byColumn)                // edges, or sets of levels, and a fill; no counts

    // a scan consumer, whose findings merge across blocks, workers and appended segments
    final class GroupSurvey implements ScanConsumer

## What was decided, and why

| Question | Answer | Reason |
|---|---|---|
| What names it? | The version, and `terms`: a hash of the policy's threshold, segments, fold seeds, outcomes and bins | An edit of `analysts` must not cost a pass |
| When is it made? | At publication, or at the first job after the terms change | A job waits once, in the shared scan, with its memory charged like any consumer's |
| Where is it kept? | Beside the version's tables, with a checksum. It is a cache | Lost, it is made again. The classes of rolling books are not a cache, and go with the version's record |
| And on an append? | Its counts add. Edges are chosen again from the sums | So a survey keeps counts on the fixed tree of round numbers (`Edge`), and no quantiles |
| How do lenders' bins combine? | The library keeps the edges that all have | On one fixed tree the common edges are again a tree. Quantiles of different lenders would have none in common |
| Does the list leave through the gate? | Yes, as an aggregate with a line in the log, and `min_rows` of its smallest group | An edge tells that both sides have enough rows, which today's probes tell one at a time |
| A column's curve? | It takes its column's bins | That ends X13. A prepared column's clamp and fill must be a certified edge and the certified fill, which ends S12 |
| A model's score? | Still counted for each job, in its own pass | It is no function of the version |
| Who may revoke? | Nobody. The lookup comes before the scan and the gate after it, and only the gate makes a `Cleared` | `PartJudge.overrule` goes |

Rejected: **keeping the probes, with a cache of their answers.** It ends the reading but not the round trips, 250 for the information values of 25 columns, and two partitions of one column could still differ (V6).

**The first piece exists.** `PairCounts` counts gaps and non-zero cells from bitmaps, once for a version. It still reads through `ColumnReader`, and moves into `GroupSurvey`.
The two other interfaces of this release are code: `Alignment`, and `Protocol` in `site-masked`.
