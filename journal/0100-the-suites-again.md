# The suites again, and the sweep with the full twin

Component: accuracy. Status: superseded in part by [0210](0210-no-sample-of-sites.md).

*Superseded in part by [0210](0210-no-sample-of-sites.md): the sample of sites, which this entry keeps, is gone.*

**Problem.** `0053` chose the sampled twin on the burst, and never ran the sweep with the full one. And `0096` to `0099`
changed the check. `force` now takes `twin=full`, and `test_accuracy.py` runs the sweep both ways.

    python3 -m pytest verification/tests/test_accuracy.py --seed 27 --sweep 583 --scripts 2000 -s

**The sweep,** seed 27, just before `cc2ccae`. No result was wrong, and the worst was 3.1e-10 off with either twin.

| NumPy moves by | Jobs | Returned, sampled twin | Returned, full twin |
|---|---|---|---|
| under 1e-12 | 319 | 319 | 319 |
| 1e-12 to 1e-11 | 34 | 33 | 34 |
| 1e-11 to 1e-10 | 18 | 15 | 14 |
| 1e-10 to 1e-9 | 22 | 6 | 4 |
| over 1e-9, or no finite answer | 190 | 1 | 1 |

Eight verdicts differed, in both directions. All were of conjugate gradient, with a sensitivity between 1e-12 and 1e-9 where
it was read. So the sweep does not tell the two apart, and the cheaper one stays. `0098` has scripts that did.

**Random scripts,** seed 27, just before `d73ed8a`. Of 2,000, 1,943 were right (worst 2.3e-12) and none was wrong. 54 were
`TOO_FEW_ROWS`, and 3 `NUMERICALLY_UNSTABLE`, on which NumPy has no answer either. SystemDS answered all 99 of the sample, within
4.6e-14 of NumPy.

The first run broke off. Script 164 has nested loops that depend on the data, and took minutes to be admitted: listing its
operators was quadratic in the length of its recipe. `d73ed8a` mends that.

**A wrong result.** The sweep of seed 28, at `d73ed8a`, refused none of its 314 stable jobs, but returned one result that was 2.4e-9
off. It is conjugate gradient at a condition number of 1e12, stopped at a tolerance of 1e-10. The job's own estimate was
under 1e-9, so by promise 1 it counts as wrong, and that test fails for this seed.

Here NumPy's answer in key order is the rare one: 98 of 100 shuffles of the rows are over 1e-9 from it, and half of them lie between
2.44e-9 and 2.46e-9 from it, as ours does. It looks as if rounding now and then moves the iteration in which the loop stops.
Twins are draws, and cannot see an outcome that one run in fifty has. Eight twins were tried for this job, and still returned it, with
an estimate of 8.8e-10. That change was not kept. A check has to judge how near each test of the loop came to going the other way, and `0130` does.
