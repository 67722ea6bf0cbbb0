# A removed site that served on (S11)

Component: operations. Status: current.

**How it showed.** The guide said to take a site's name out of `sites`. The site went on serving, and its rows were in every result.

**Cause.** The list was read only at the start.

**Fix.** A coordinator rereads the list every second. If it has changed, the coordinator puts itself together anew, as it does after a
failed write. So no link, cached aggregate or pinned version of the site is left, and no part has to cope with a membership that changes under it.
A file that is half written changes nothing.

**Test.** `verification/tests/core/test_membership.py`.

**Cost.** A change of the list pauses that coordinator for a few seconds. If all are changed at once, there is an election.
