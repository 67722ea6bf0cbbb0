# T31: Slow scripts held up the handling of an outage

Component: jobs. Status: current.

Found by a model-run reading of the coordinator.

**Cause.** In an outage one thread finds out which sites each job needs, and rehearses a script that computes a name. No job was suspended or failed until it had been through all.

**Fix.** It spends two seconds on new scripts, acts on what it knows, and goes on a second later. A job whose needs are not yet known waits its usual turn.

**Cost.** A long survey takes half as long again.

**Test.** `JobLimitsTest.slowScriptsAreSurveyedAFewAtATime`.
