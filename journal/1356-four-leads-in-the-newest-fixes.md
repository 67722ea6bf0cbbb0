# Four leads in the newest fixes

Component: operations. Status: record.

A tester of [1330](1330-jobs-that-wait-for-a-site-lend-their-places.md) and of the fixes to membership and the policy saw the first of these once, and found the others by reading.
Each was confirmed by its test, and none on a cluster afterwards.

| What went wrong | Fix | Test |
|---|---|---|
| A policy that named an approval with a NUL in its name left `/health` and jobs without an answer | It is an unreadable policy like any other | `PolicyFileTest.aBrokenFileAdmitsNobodyUntilItIsMended` |
| A coordinator that was down dated a site's removal from its next start. If the site had been listed again elsewhere by then, jobs would drop it once that coordinator led | A removal dates from when the file was edited | `ListingHistoryTest.aRemovalDatesFromTheEditAndNotFromTheNextStart` |
| A flipped bit that made a name in `sites.json` unlawful stopped every start | The file is begun anew, as for other damage | `ListingHistoryTest.soIsOneWithANameThatNoSiteCanHave` |
| A script that overflowed the stack of the survey of waiting jobs would end all such surveys for that leader's term | That job waits its usual turn | `JobLimitsTest.aScriptThatIsTooDeepToSurveyHoldsUpNoOther` |

**Cost.** A site that is removed by putting back an old file with its old date may still be waited for. The leader's log says what to do.
