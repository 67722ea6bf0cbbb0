# Health and doctor missed a closed policy and a stopped site

Component: operations. Status: current.

Bug P2 by other ways. Found by a tester of the operator's tools.

**How it showed.** With an approval's file missing, a site denied every job and answered 200. `doctor` passed it, and also sites that refused to start.

**Cause.** The site's health ignored its policy. `doctor` read no approvals, and said nothing of a site that did not answer.

**Fix.** `/health` says `policy unreadable`. `doctor` reads the policy as the site does. It fails for a site that has files of an earlier run and does
not answer, which covers every reason for refusing to start, and warns of one that was never started.

**Test.** `SiteFaultTest.aPolicyThatNamesAMissingApproval`, and `test_enrolled_nodes_run_a_job_until_the_token_is_revoked`.

**Cost.** `doctor` also fails for a site that was stopped on purpose.
