# 7967: What the shorter manual lost

Component: testing. Status: record.

Thirteen pages were read beside their text at `46e00e1b4`, by a reader who had not cut them. About 520 words went back into nine.
`limitations`, `settings`, `recovery` and `workers` needed none. The old pages were taken as the truth, and only a few names were looked up in the code.

**Claims that had grown stronger.**

- accuracy: the first interval held "every" value of another engine, though an aggregate's is only measured. Printed digits were those that rounding "does not decide". Sites "never send" a width, though a search finds one.
- security: the list of what a site sends lacked its datasets' holders, the ledger's position and digests. Clips at 0 are not held to the tree. Only a list of groups stops at 1% of the rows. `BoundaryTest` checks less than that the reading list is "complete".
- promises: a site runs only admitted procedures *under approvals*.
- language: "every run gives the same result" was a reason in the old page, and had become a promise.

**Facts that went back.** The ledger's folders; that a forgotten `request_id` cannot run twice at a site; that a backup gets its name only when complete; the line numbers after `record-loss`;
what fails `doctor` and a site's health; that an unlisted site's certificate is turned away; what a job shows of its chosen sites; the rules for dates, line breaks, `for` and `lapply`'s order;
that an append gives the same version as a whole publication; and three limits that a caller can meet.

The six pages on Python, data and partners were read too, and their losses were handed to their editor.
