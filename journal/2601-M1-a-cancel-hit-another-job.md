# M1: An operator's Cancel ended another analyst's job

Component: jobs. Status: current.

Found by an independent model-run test of the console in Chromium.

## How it showed

The operator pointed at Cancel in the third row, the job in the first row ended, and the click landed on the next job. A cancel on a job's own page that met no leader was an uncaught error. A priority that could not be set
stayed in its menu, and a refresh closed an open menu.

## Cause

The list was drawn anew each second, by position. A table whose number of rows had changed was replaced whole. Nothing looked at the result of a job page's cancel.

## Fix

While the pointer or the focus is in a table, each job keeps its row: one that has ended stays, with its controls disabled, and new ones go at the end. A finger cannot hover, so a touch is asked to confirm, by the job's name.
Each action then says what it did and to which job, or that it failed. A menu goes back if its change failed.

An independent model-run test of that fix cancelled the wrong job again, 3 times in 3. The warning that the leader is slow, which came with M2's fix, pushed the whole page down by one row. It now lies over the page's margin.

A dialog for every click was rejected. It would not have helped the menus, and a question that is always asked is not read.

## Cost

The list has rows of ended jobs for as long as it is in use, and says so.

## Tests

In `tools/test_console.py`: `test_cancel_ends_the_job_that_was_under_the_pointer`, `test_a_warning_moves_no_control` and `test_a_control_that_fails_says_so_and_shows_what_holds`. The touch has no test.
