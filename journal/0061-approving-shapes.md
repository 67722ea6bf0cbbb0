# Approving a script without reading it at the site

Component: disclosure. Status: current.

**Problem.** A site that checks only a script's hash takes the coordinator's word that the fragments belong to it. But
`site` may not depend on `language` or `planner`, and could not run the script anyway: it never sees the other sites' sums.

| Option | Verdict |
|---|---|
| List the fragments' lineages | a lineage hashes the broadcast values, which are not known beforehand |
| List each recipe with those values blanked | a carried vector's recipe grows with every turn, so the list has no end |
| A grammar of steps, learnt from rehearsals | **chosen**; the only one that was built |

**Which values are the script's own.** Tracking that through the planner would touch every rewrite, since fusing adds
factors together. Instead the script is rehearsed several times, with other placeholders, loops of 1, 2, 3, 4 and 7
turns, disturbed rounding, and three times the rows. A value that occurs in all of these is bound. Rounding is varied
because a twin disturbs even sums of literals, and rows so that `nrow(X)` does not tie an approval to one version.

**Loops.** Values that are not bound share a number if their last two steps are alike, so each step of the grammar sees
three operators. Two was the first guess. It admitted every example, and no other depth was measured. Keeping and
recalling are invisible: the site remembers what each kept recipe matched, and asks for a recipe that it has not seen.

**Plans.** Each rehearsed aggregate is taken down every route: as written, with filters pushed, fused, from a kept table,
and from tables at the centre. A fragment that does not fit is refused by itself. So a table that the approval did not
foresee only sends the planner back to a pass.

**Measured.** All 14 examples ran when approved, under four plans. Of 200 random scripts, under three plans, none was
refused for want of approval. The examples' approvals took 1.0 to 7.6 kB.
With `"scripts": ["*"]` a site does no matching, and
pays one hash of the script for each attempt. The cost of matching under a burst was not measured.

**What it does not do.** It binds shapes, not the values that are broadcast. See `docs/security.md`.
