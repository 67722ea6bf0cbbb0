# Weakened promises, and pages that disagreed

Component: testing. Status: record.

**Found by:** an independent model-run reading of the manual at 5d4a73b1 against the one before it. It listed 19 promises that had been weakened, and 19 places where two pages disagreed.

## The weakened promises

| Promise | Where it stands |
|---|---|
| A joined logit sends no party a row's score | Never built. It would be a feature, and is listed under what cannot be computed |
| The library's answers give no borrower away | One rule at the owner's threshold replaced the guards of 3 and 10 rows. The routes that remain are known issues |
| A clean log shows that no row left | Not restored. Where any script is admitted that is S1 |
| The exemption for pieces that meet opens nothing | Not restored. It is one of S1's routes, and needs a script that nobody approved |
| A version differs from its last twelve in no rows or 50 | Holds unless the owner deletes the hashes, to erase a borrower at once. Nobody can compare with a row that is gone |
| A result that rounding decides is refused | Another order of the rows counts only for a true tie again. R7 and A2 are known issues |
| An accepted job never vanishes | Restored for a machine that was put back. What remains is G4 |
| A coordinator that differs gives the others what they lack | Not restored. Its ledger is set aside whole, and not deleted |
| A job that waits may outlive any number of leaders | Not restored: it fails after 100 with no progress. A rebuild now goes on under the next leader (K41) |
| Jobs fail after 120 s and by 130 s, whatever the clocks | Restored (K39) |
| Other jobs go on during an outage | Restored (H12, H26) |
| A site whose `mark_dir` is lost does not start | It may start, but serves nothing that is behind the ledger (G2, G13) |
| No site holds an old version | `kept_versions` keeps two, for repeats. An owner can set it to 0 |
| Results are kept for 30 days | A shorter time counts only once all coordinators have it (G11) |
| A repeat reads its first run's versions | Restored (K23) |
| A bad value stops the import | L16 is a known issue |
| Binned counts are exact | A validation's counts stay blurred, since exact ones give rows away. They say so, with a bound that holds (C7) |
| A fit is what scikit-learn would give | Restored: a guard refuses, and no longer merges a level (C3) |
| A restart spoils nothing, at full size | Restored for the restart (K8). The burst on a loan tape is speed, and stays listed |

## The pages

None of the 19 hid a bug that was not known. Fixes had already ended four: the inner page of a database, leaders that keep dying, the wrong clock, and two sites down.
The size of the review had lost its second figure. In the other fourteen, one page stated a rule and another its exception, so the rule now names the exception or links to it.

Eight bugs stood under limitations as well as in the README, and now stand only there. The manual had over 40 links into the journal. Nearly all gave a reason that the sentence already held.
One held a fact, which calls of `glm` stay refused, and that moved. `DocumentsTest` now refuses such a link.
