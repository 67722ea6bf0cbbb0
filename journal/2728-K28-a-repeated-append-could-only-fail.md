# K28: a repeated append without keys could only fail

Component: import. Status: superseded by [5101](5101-I40-I7-an-append-needs-a-stored-key.md).

**Found by** a model-run review of the admitted limitations, and an independent model-run test of the sites.

**How it showed.** An owner appended a month's loans, saw that the margins were forgotten, and appended the folder with both. It was refused, and the only flag doubled the loans.
A script that repeats an interrupted append could never succeed.

**Cause.** Equal keyless rows are a repeat or a new month, and the owner could say only the second.

**Fix.** `--skip-repeated-rows` says the first: the repeated files are left out, the others are appended, and the command succeeds however often it is run. Without a flag, the refusal names all the repeated files, the new ones that it held back, and both flags.

**Test.** `AppendTest.aFolderWithOneRepeatedFileIsAppendedWithoutItOnTheOwnersWord`.

**Cost.** A flag. A folder with one file of each kind must be appended in two steps.

**Turned down.** Skipping a repeat unasked if its rows vary too much to be equal by chance. Fixed instalments vary, and are equal every month, and [1861](1861-what-cannot-be-told-apart.md) lost a month of labels to such a guess.
