# Where the time goes

**The question.** Does the tape's burst now end at sites that admit only approved scripts, and what limits it, at 420,000 rows and at the stand-in's 2.1 million?
It needs 32 cores that do nothing else.
