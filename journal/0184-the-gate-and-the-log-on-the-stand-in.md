# The gate and the log, on the stand-in

Component: benchmark. Status: record.

**Problem.** The gate and the log may cost the burst 10%. `0126` timed them on half the rows and 60 iterations, found 9%, and
guessed that 300 iterations would pay a smaller share.

**How.** The whole system, in turn with a copy that has `verification/benchmark/cuts/gate-and-log.patch`. Each run is the burst of
seed 1 on a fresh cluster: 2.1 million rows, 200 jobs, 300 iterations. The machines were virtual, with 8 cores of an AMD EPYC
(AVX-512) and 32 GB. A to C ran `b145b55`, in orders fixed beforehand, until time ran out. D to F ran one pair each of `5575030`.

    patch -p1 < verification/benchmark/cuts/gate-and-log.patch
    bin/larkspur bench --data FOLDER --skip-pooled

That command needs a pooled batch first, which takes 13 minutes there. So its steps were called apart: each burst's outputs were
kept, and checked afterwards against one pooled batch. All 5,600 jobs completed, and the worst error was 2.5e-12.

**Measured.** Every finished run, in the order taken. The whole system is in bold. A pair is runs 1 and 2, 3 and 4, and so on.

| Machine | p99 wait, s | Cost, pair by pair, % | Lenders' CPU, s |
|---|---|---|---|
| A | **369.1**, 335.6, 330.6, **368.2**, **396.5**, 353.8, 311.3, **368.9** | 10.0, 11.4, 12.1, 18.5 | **2598**, 2344, 2292, **2610**, **2787**, 2454, 2145, **2603** |
| B | 326.6, **354.7**, **320.3**, 313.3, 335.7, **302.1**, **291.5**, 286.1 | 8.6, 2.2, -10.0, 1.9 | 2272, **2475**, **2252**, 2177, 2329, **2131**, **2056**, 1972 |
| C | 404.5, **436.4**, 407.8, **449.8**, **407.0**, 349.9 | 7.9, 10.3, 16.3 | 2819, **3044**, 2833, **3108**, **2854**, 2431 |
| D | 439.8, **453.9** | 3.2 | 3009, **3201** |
| E | **434.3**, 405.5 | 7.1 | **3052**, 2864 |
| F | 398.0, **438.0** | 10.1 | 2765, **3061** |

| Cost in the 14 pairs | Geometric mean | Its 95% interval | Median |
|---|---|---|---|
| p99 wait | **7.6%** | 3.5 to 11.9% | 9.3% |
| p99 of CG and PCA | 23% | 15 to 32% | 29% |
| Lenders' CPU | 8.8% | 4.7 to 13.1% | 9.3% |
| Bytes read | 1.9% | -0.5 to 4.4% | 2.2% |

**What it shows.** The best estimate is under 10%, but these runs do not prove it. Six pairs are over. The means of A, B and C are
12.9, 0.4 and 11.4%. On B the whole system's own runs differ by 22%. The intervals take the pairs as independent, which flatters
them, and the patch leaves a little of the gate in (`0126`).

**A wrong guess.** The share did not fall much with more iterations. Of the 28 s that a pair differs by, 10 s are paid before the
last CG or PCA job ends, where `0126` saw two thirds. The descent pays the rest.

## Three more runs at `5575030`

One each, on such machines.

- `python3 -m verification.standin`: all 34 claims held. The figures are in `docs/performance.md`.
- `python3 -m verification.joined --iterations 100`: first jobs took 1.16 to 1.29 times their wire time, and the worst error was
  2.2e-12. The figures are in `docs/partners.md`.
- `test_accuracy.py --sweep 583 --scripts 2000 --seed 20270105`, with the sample of `test_systemds.py`. The seed was new. **18 tests
  passed and 2 failed.**

| | Jobs | Returned | Wrong | Worst error |
|---|---|---|---|---|
| The sweep, where NumPy moves by under 1e-12 | 309 | 309 | 0 | 1.6e-12 |
| The rest of the sweep | 274 | 55 | 0 | 4.7e-11 |
| Random scripts | 2,000 | 1,955 | 0 | 1.7e-13 |
| A sample of them, run by SystemDS | 100 | 100 | 0 | 1.2e-14 |

Both failures are one script of `accuracy/edges.py`, under two plans: `X = X + 1e10; X = X - colMeans(X); B = t(X) %*% X`.
Larkspur returned a result that is 1.4e-9 from NumPy's. The rounded `X + 1e10` is a multiple of 2^-19, so the answer can be had
exactly, in integers. Against that, **Larkspur is 2.9e-12 off and NumPy 1.4e-9**. NumPy's means of 7,200 such values are up to
4.9e-5 off, and its own answer moves by 2.3e-9 when the rows are shuffled.

So the reference is at fault. Taking the offset off again before `np.cov` is exact, and leaves the tolerance as it was. A second reader
agreed and made that change, and the edge tests then passed on this seed and on seed 1.
