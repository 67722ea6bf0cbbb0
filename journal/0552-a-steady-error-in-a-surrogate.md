# A surrogate's steady error was judged by one draw (R2)

Component: accuracy. Status: superseded by [0551](0551-every-loop-is-stepped.md).

**How it showed.** A plain logistic descent wrote the change in one segment's mean probability. In about one submission in ten it was up to 6e-9 off, and vouched for far less.

**Cause.** The surrogate's miss is a smooth function of the iterate, and so adds up over the steps. The one perturbed run was given it as random noise, which averages out.

**Fix.** [Every loop is stepped](0551-every-loop-is-stepped.md), which also has the cost.

**Test.** `EveryIterateTest.aSmallChangeInASegmentWithoutDefaultsIsRight`. The wrong answer came by chance, so the test also requires that the sites evaluated every iterate and
were asked for no model of the loop. That is what fails at `0783a52b`.
