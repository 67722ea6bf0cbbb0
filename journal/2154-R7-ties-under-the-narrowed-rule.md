# R7: ties were held only to NumPy in any order of the rows

Component: accuracy. Status: current.

**Found by** a model's review of [1470](1470-which-centralized-run-agrees.md), which had closed eleven cases by that rule.

**The rule now.** Another order of the rows counts only for a true tie, where exact arithmetic lies on the edge. Any other result must be within 1e-9 of exact arithmetic or of the stored rows' run, or be refused.

**What came back.** `UnfollowedTiesTest` varies seven loops over eight places of the tie. On six books, all 336 jobs were right by that rule or refused, so the check was not changed for them. `test_ties.py` holds its scripts to the same rule on a cluster. The fuzzer's judge never accepted another order. The remainder of N16 gives the answer of exact arithmetic, to which `SeeminglyExactTest` holds it.

**What remains.** Chaos that nearly always picks one of two results is returned, and exact arithmetic may pick the other. `UnfollowedTiesTest.aResultThatChaosNearlyAlwaysPicksIsRefused` is expected to fail. Widening the start of the later loop [was tried](2152-A2-a-cap-in-a-later-loop.md), and refused chaos that is contracted to one point.
