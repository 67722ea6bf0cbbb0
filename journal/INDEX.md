# Every entry of the journal

`bin/journal-index` writes this page. [Start here](README.md).

## The goal, and where the time goes (`benchmark`)

- [0001](0001-main-job-and-target.md) The main job, its number and the target
- [0044](0044-a-userland-shaper.md) The local WAN is a proxy of our own *(superseded in part by [0300](0300-what-could-be-deleted.md))*
- [0045](0045-twenty-jvms-on-one-machine.md) Twenty JVMs on one machine
- [0047](0047-the-baseline.md) The baseline *(record)*
- [0048](0048-the-mixes-and-the-yardstick.md) The frozen mixes, and how the yardstick is kept honest *(superseded in part by [6000](6000-a-harder-yardstick.md))*
- [0049](0049-data-that-passes-the-gate.md) Synthetic loans that pass the gate at every size
- [0126](0126-what-the-safeguards-cost.md) What the gate, the log and the twin cost
- [0127](0127-systemds-on-the-stand-in.md) SystemDS on the stand-in *(record)*
- [0158](0158-no-netem-to-run.md) There is still no netem to run
- [0173](0173-systemds-at-its-best.md) SystemDS at its best setting *(record)*
- [0174](0174-two-more-mixes.md) The unshared and staggered mixes on the stand-in *(record)*
- [0184](0184-the-gate-and-the-log-on-the-stand-in.md) The gate and the log, on the stand-in *(record)*
- [0273](0273-predicted-loops-timed.md) Predicted loops, timed *(record)*
- [0381](0381-the-final-engine-timed.md) The final engine, timed *(record)*
- [1040](1040-what-the-fixes-cost-the-burst.md) What the fixes cost the burst *(record)*
- [1404](1404-past-timings.md) Past timings *(record)*
- [1485](1485-where-the-burst-stands.md) Where the burst stands, and what is left *(superseded by [6002](6002-where-the-time-goes.md))*
- [1633](1633-the-burst-with-loops-run-ahead.md) The burst, with loops run ahead *(record)*
- [1645](1645-where-a-lenders-time-goes.md) Where a lender's time goes *(superseded by [6002](6002-where-the-time-goes.md))*
- [1703](1703-a-thousand-submissions-at-once.md) Where a thousand submissions spend their time
- [1745](1745-a-book-like-a-loan-tape.md) A book like a loan tape
- [1794](1794-what-a-lender-still-pays.md) What a lender still pays *(superseded by [6002](6002-where-the-time-goes.md))*
- [1822](1822-the-burst-with-every-descent-ahead.md) The burst, with every descent run ahead *(record)*
- [1871](1871-what-is-left-on-the-tape.md) What is left on the tape *(superseded by [6002](6002-where-the-time-goes.md))*
- [1890](1890-the-burst-beyond-memory.md) The burst beyond memory *(record)*
- [1920](1920-other-loads-on-one-machine.md) Other loads on one machine *(record)*
- [1931](1931-flags-that-did-not-help.md) Flags that did not help, and what the burst still pays *(record)*
- [1932](1932-the-last-burst-and-promise-check.md) The burst and the promises, with the last fixes *(record)*
- [2803](2803-what-the-fixes-cost-the-burst.md) What the fixes cost the burst *(record)*
- [2827](2827-what-all-the-fixes-cost-the-burst.md) What all the fixes cost the burst *(record)*
- [5006](5006-where-the-time-goes.md) Where the time goes *(superseded by [6002](6002-where-the-time-goes.md))*
- [5602](5602-what-the-benchmarks-analysts-leave-out.md) What the benchmark's analysts leave out under approvals
- [6000](6000-a-harder-yardstick.md) A harder yardstick, and each job's own caps
- [6002](6002-where-the-time-goes.md) Where the time goes, now that the burst ends *(superseded by [7940](7940-where-the-time-goes.md))*
- [7302](7302-where-a-lenders-time-goes.md) Where a lender's time goes *(record)*
- [7940](7940-where-the-time-goes.md) Where the time goes *(record)*
- [8301](8301-how-a-real-lender-was-measured.md) How a real lender was measured, and what is left *(record)*
- [8700](8700-the-tapes-burst-in-three-pairs.md) The tape's burst in three pairs *(record)*
- [8803](8803-one-lender-of-16-threads.md) One lender of 16 threads, which reads from its disk *(record)*
- [9607](9607-what-the-new-rules-cost-the-burst.md) What the new rules cost the burst

## The language (`language`)

- [0010](0010-a-machine-that-can-wait.md) The script runs on a machine that can wait *(record)*
- [0011](0011-guess-the-branch.md) Guess the branch
- [0012](0012-dense-algebra-at-the-centre.md) Dense algebra at the centre
- [0013](0013-what-systemds-does.md) What SystemDS really does
- [0252](0252-random-folds.md) Random folds that address no rows *(superseded in part by [0360](0360-each-site-draws-its-own-folds.md))*
- [0360](0360-each-site-draws-its-own-folds.md) Each site draws its own folds
- [0526](0526-the-end-of-a-sequence.md) The end of a sequence
- [0527](0527-items-of-a-list.md) Items of a list
- [0530](0530-values-that-have-not-arrived.md) Values that have not arrived
- [0531](0531-a-signature-for-each-built-in.md) A signature for each built-in
- [0532](0532-the-position-of-an-extreme.md) The position of an extreme
- [0533](0533-unlisted-differences-from-systemds.md) Unlisted differences from SystemDS
- [0534](0534-f-and-t-on-billions-of-rows.md) F and t on billions of rows
- [0541](0541-levels-of-transposed-columns.md) Levels of transposed columns, and dates in digits
- [0624](0624-failures-that-wait-for-a-use.md) Failures that wait for a use
- [0840](0840-the-unused-side-of-a-pending-test.md) The unused side of a test that has not arrived
- [0841](0841-dates-in-digits-everywhere.md) Dates in digits, wherever they meet a date
- [0842](0842-pooled-rows-from-svd-and-fold.md) A pooled run's rows from `svd` and `fold`
- [0871](0871-a-pending-height-of-one.md) A pending height of one (W10)
- [1460](1460-a-code-is-not-a-number.md) A code is not a number
- [1461](1461-a-recorded-script-names-levels.md) A recorded script names levels
- [2103](2103-E3-is-code-takes-values-between-codes.md) E3: `is.code` was true between two neighbouring codes
- [2104](2104-E4-lapply-orders-its-effects-by-time.md) E4: the calls of `lapply` drew and wrote in the order in which they ran
- [2107](2107-E7-cov-takes-weights-of-another-shape.md) E7: `cov` took weights of another shape
- [2817](2817-E21-a-remainder-that-was-none.md) E21: `%%` gave no remainder

## The planner (`planner`)

- [0006](0006-planning-and-lineage.md) What earlier work says about planning and lineage *(superseded in part by [0230](0230-a-job-outlives-its-leader.md))*
- [0051](0051-plan-by-rehearsal.md) The planner rehearses the script
- [0052](0052-carried-vectors.md) A carried vector is fused away if it can be, and kept if not *(superseded in part by [0220](0220-the-plan-is-a-graph.md))*
- [0055](0055-the-chosen-plan-against-the-forced.md) The chosen plan against the forced ones
- [0072](0072-drawing-a-plan.md) Drawing a plan
- [0118](0118-a-residual-around-a-kept-gram.md) A residual around an X'X that stays at the sites
- [0119](0119-scripts-in-other-styles.md) Scripts in other modellers' styles
- [0120](0120-the-forced-plans-again.md) The chosen plan against the forced ones, again
- [0159](0159-planning-the-rest-anew.md) The rest of a script is planned anew when a size is known *(superseded in part by [0220](0220-the-plan-is-a-graph.md))*
- [0160](0160-a-scout-for-a-dear-table.md) The smallest site scouts a table that is dear to send *(superseded by [0220](0220-the-plan-is-a-graph.md))*
- [0161](0161-the-forced-plans-on-the-stand-in.md) The forced plans on the whole stand-in
- [0163](0163-cliffs-beside-the-stacked-scan.md) Cliffs beside the stacked scan
- [0164](0164-scripts-written-blind.md) Scripts written blind
- [0220](0220-the-plan-is-a-graph.md) The plan is a graph that everything walks
- [0221](0221-pairs-that-the-prices-had-not-seen.md) Three vectors, and pairs that the prices had not seen
- [6803](6803-the-planner-knows-the-widest-table.md) The planner knows the widest table
- [7703](7703-what-explain-says-of-wide-jobs.md) What `explain` says of wide jobs
- [8201](8201-a-solvers-passes.md) What makes a solver's passes
- [8962](8962-each-rewrites-condition.md) Each rewrite's full condition

## The accuracy check, and loops that run ahead (`accuracy`)

- [0003](0003-what-1e-9-takes.md) Summing correctly is not enough for 1e-9
- [0025](0025-pivots.md) Pivots that tell nothing
- [0050](0050-testing-nine-digits.md) How promise 1 is tested
- [0053](0053-the-twin-at-the-smallest-sites.md) The twin of a loop that scans runs at the smallest sites *(superseded by [0210](0210-no-sample-of-sites.md))*
- [0096](0096-the-rows-outside-a-mask.md) The rows outside a mask must be finite
- [0097](0097-a-difference-of-exactly-zero.md) A difference of exactly zero
- [0098](0098-what-the-sample-hid.md) What the smallest sites hid from the twin *(superseded by [0210](0210-no-sample-of-sites.md))*
- [0099](0099-the-edges-of-arithmetic.md) The edges of arithmetic
- [0100](0100-the-suites-again.md) The suites again, and the sweep with the full twin *(superseded in part by [0210](0210-no-sample-of-sites.md))*
- [0130](0130-close-calls.md) Close calls are taken the other way
- [0131](0131-scores-that-tie.md) Scores that tie *(superseded by [0212](0212-rounding-within-rows.md))*
- [0132](0132-cells-that-cancel-in-a-table.md) Cells that cancel within a site, in any table
- [0148](0148-a-sample-only-in-a-descent.md) The smallest sites stand in only in a descent *(superseded by [0210](0210-no-sample-of-sites.md))*
- [0149](0149-ties-that-the-weights-do-not-foretell.md) Ties that the weights do not foretell *(superseded by [0212](0212-rounding-within-rows.md))*
- [0150](0150-a-test-that-has-sunk-into-rounding.md) A stopping test that has sunk into rounding
- [0151](0151-sizes-of-masked-and-signed-cells.md) The sizes of masked cells, and of cells under signed weights
- [0152](0152-fresh-seeds.md) Fresh seeds, and a long diagonal *(record)*
- [0190](0190-conditions-for-every-rewrite.md) A condition for every rewrite
- [0200](0200-an-oracle-from-outside.md) A differential fuzzer, with an oracle from outside
- [0201](0201-what-the-fuzzer-found.md) What the differential fuzzer found on the mended engine
- [0210](0210-no-sample-of-sites.md) The accuracy check asks every site
- [0211](0211-the-reply-log.md) A run is a function of its replies
- [0212](0212-rounding-within-rows.md) Rounding within rows is perturbed at the sites *(superseded in part by [6301](6301-perturb-the-table-and-not-the-cells.md))*
- [0213](0213-agreement-by-luck.md) Runs that agree by luck
- [0214](0214-momentum-that-keeps-swinging.md) Momentum that keeps swinging
- [0215](0215-one-gradient-and-every-kink.md) 0215. A smooth loop has one gradient, and a kink is checked at every iterate
- [0216](0216-terms-that-were-regrouped.md) Terms that were regrouped
- [0217](0217-feedback-that-the-bound-does-not-cover.md) 0217. Feedback that the curvature bound does not cover
- [0270](0270-predicted-loops.md) Predict a loop by answering its questions, not by rewriting it *(superseded by [0551](0551-every-loop-is-stepped.md))*
- [0271](0271-the-surrogate.md) The surrogate: a Gaussian prior, and an interpolant over made-up rows *(superseded by [0551](0551-every-loop-is-stepped.md))*
- [0272](0272-stability-without-a-second-run.md) Knowing that a loop damps errors, without a second run at the sites *(superseded by [0551](0551-every-loop-is-stepped.md))*
- [0274](0274-the-coordinators-heap.md) The coordinator's heap under predicted loops *(superseded by [0551](0551-every-loop-is-stepped.md))*
- [0330](0330-luck-that-perturbed-runs-shared.md) Luck that the perturbed runs shared
- [0340](0340-zeros-range-and-the-kept-product.md) Signs of zero, range, and cells that a huge column hid
- [0350](0350-one-bound-for-a-known-recurrence.md) 0350. One bound for a known recurrence, in place of many tests *(superseded by [0551](0551-every-loop-is-stepped.md))*
- [0400](0400-errors-that-the-prior-forgot.md) 0400. Errors that the prior forgot
- [0401](0401-a-loan-book-against-the-rewrites.md) A loan book against the rewrites
- [0420](0420-errors-that-do-not-average-out.md) 0420. Errors that do not average out
- [0460](0460-fuzzing-across-sites.md) Fuzzing across sites
- [0461](0461-a-mean-that-is-taken-twice.md) A mean that is taken twice
- [0462](0462-the-last-campaigns.md) The last campaigns *(record)*
- [0463](0463-room-outside-the-heap.md) Room outside a site's heap
- [0551](0551-every-loop-is-stepped.md) Every loop is stepped (R1) *(superseded by [1631](1631-read-the-rule-from-the-errors.md))*
- [0552](0552-a-steady-error-in-a-surrogate.md) A surrogate's steady error was judged by one draw (R2) *(superseded by [0551](0551-every-loop-is-stepped.md))*
- [0553](0553-iterates-that-were-not-sampled.md) Iterates that were not sampled got made-up values (R3) *(superseded by [0551](0551-every-loop-is-stepped.md))*
- [0554](0554-a-recorded-aggregate-and-the-coefficients-error.md) The coefficients' error never reached a recorded aggregate (R4) *(superseded by [0551](0551-every-loop-is-stepped.md))*
- [0555](0555-a-link-that-rises-and-falls.md) A link that rises and falls was predicted (R5) *(superseded by [0551](0551-every-loop-is-stepped.md))*
- [0556](0556-values-that-no-run-disturbed.md) Four kinds of value that no perturbed run disturbed (R6)
- [0557](0557-jumps-that-every-run-passed-by-luck.md) Rounding decided a jump, a pole or a clamp, and every run agreed by luck (R7)
- [0558](0558-chaos-late-in-a-long-loop.md) Chaos that began after 2,048 turns was not seen (R8)
- [0559](0559-rewrites-that-changed-the-value.md) Rewrites that changed the value (R9)
- [0560](0560-terms-that-cancel-across-sites.md) Terms that cancel across sites (R10)
- [0593](0593-a-try-at-prediction-harmed-the-job.md) A try at prediction failed or stalled a good job (H23) *(superseded by [0551](0551-every-loop-is-stepped.md))*
- [0843](0843-chaos-without-a-sum.md) Chaos without a sum, and squares
- [0860](0860-ranges-after-a-solver.md) Ranges after a solver were too wide (R7)
- [0861](0861-ranges-in-loops-and-whole-sums.md) Jumps that passed the ranges by way of a loop or a whole sum (R7)
- [0862](0862-what-the-check-can-still-miss.md) What the accuracy check can still miss, and why (R7)
- [0863](0863-ranges-beside-a-lone-run.md) An aggregate's range was too narrow beside a lone perturbed run (R7)
- [0870](0870-chaos-in-one-cell.md) Chaos in one cell, and without a sum (R8)
- [0872](0872-the-run-with-zeros-starts-early.md) The run with zeros starts early
- [0951](0951-the-rounding-of-a-shrunken-coefficient.md) The rounding of a shrunken coefficient (R9)
- [0953](0953-balanced-signs-hide-a-level.md) Balanced signs hide a level (R10)
- [0954](0954-a-zeroth-power-is-whole.md) A zeroth power is whole
- [0990](0990-false-proofs.md) The ranges proved results that rounding decides (R7)
- [0991](0991-a-mean-of-zero.md) A normal distribution with the mean of residuals was refused (R7)
- [0992](0992-one-refusal-hid-another.md) One site's refusal hid another's failed check of ranges (R7)
- [1020](1020-balanced-whole-numbers.md) Whole numbers that balance (R10)
- [1021](1021-a-zero-that-is-scaled-up.md) A zero that is scaled up (R9)
- [1030](1030-amounts-of-disjoint-levels.md) Amounts of disjoint levels across sites
- [1070](1070-a-proof-passes-only-bounded-steps.md) A proof passed steps whose ranges were no bounds (R7)
- [1071](1071-a-product-that-cancelled-alike-in-two-runs.md) A product from X'X cancelled to the same bits in two runs (R7)
- [1072](1072-round-results-that-were-rounded.md) Round results that had been rounded (R7)
- [1073](1073-campaigns-against-the-proof.md) Campaigns against the proof (R7) *(record)*
- [1090](1090-ties-in-carried-branches.md) A tie in a branch on a value that its loop carries (R7)
- [1091](1091-ties-in-the-rows-of-a-late-turn.md) A tie in the rows of one late turn (R7)
- [1092](1092-what-was-left-unchecked.md) Paths, zeros and recipes that were left unchecked (R7)
- [1093](1093-zeros-and-wholes-that-passed-for-exact.md) A zero from X'X and a whole product passed for exact (R7)
- [1094](1094-columns-that-their-means-hide.md) Two guards judged a column by its mean (R9, R10)
- [1095](1095-a-bound-that-may-be-zero.md) A bound of `rand` or `seq` that may be zero was refused (R7)
- [1240](1240-what-is-left-of-a-balance.md) What is left of a balance
- [1250](1250-poles-in-late-turns.md) A pole in the rows of a late turn, and an index that a loop carries (R7)
- [1251](1251-the-sign-of-a-zero-in-the-rows.md) The sign of a zero in the rows (R7)
- [1252](1252-what-rests-on-a-whole-sum.md) The spread about a whole sum, and a whole cell of a table (R7)
- [1253](1253-a-missing-cell-ended-a-proof.md) A missing cell ended a proof (R7)
- [1280](1280-an-index-that-a-loop-rounds.md) An index that a loop rounds (R7)
- [1281](1281-a-late-turn-that-broadcasts-rounding.md) A late turn that broadcasts only rounding (R7)
- [1282](1282-two-spellings-of-one-sum.md) Two spellings of one sum (R7)
- [1283](1283-the-sign-of-a-broadcast-zero.md) The sign of a broadcast zero (R7)
- [1284](1284-a-whole-cell-of-a-large-table.md) A whole cell of a large table (R7)
- [1285](1285-a-count-kept-in-the-other-arms.md) A count that only the other arms keep (R7)
- [1286](1286-ties-in-loops-that-stay-open.md) Ties in loops that stay open (R7)
- [1287](1287-fractions-with-a-whole-sum.md) Fractions with a whole sum, beside a balance (R10)
- [1288](1288-a-folded-score-at-a-tie.md) A folded score at a tie (B1)
- [1289](1289-a-shift-folded-into-a-sum.md) A shift folded into a sum (B1)
- [1290](1290-a-proof-of-a-value-that-the-scan-rounded.md) A proof of a value that the scan had rounded (B1)
- [1470](1470-which-centralized-run-agrees.md) Which centralized run agrees (R7)
- [1471](1471-two-spellings-computed-apart.md) Two spellings of one sum, computed apart (R7, N16)
- [1472](1472-a-whole-result-beside-a-balance.md) A whole result beside a balance (R10)
- [1473](1473-seed-7277.md) Seed 7277: a power of minus one
- [1474](1474-the-size-of-a-wide-sum-that-cancels.md) The size of a wide sum that cancels
- [1475](1475-a-tie-that-only-the-coarse-check-sees.md) A tie that only the coarse check sees
- [1490](1490-why-conjugate-gradient-is-run-32-times.md) Why conjugate gradient is run 32 times
- [1491](1491-a-cheaper-run-at-the-centre.md) A cheaper run at the centre
- [1492](1492-a-product-that-changed-its-bits.md) A product that changed its bits
- [1502](1502-a-skeleton-from-made-up-rows.md) A skeleton from made-up rows
- [1520](1520-guessing-a-path.md) Guess a descent's path: which points to ask for, and when to stop
- [1521](1521-rare-categories-in-a-guess.md) Learn each column's tail while guessing
- [1534](1534-a-shift-in-two-parts.md) A shift in two parts
- [1610](1610-a-quadratic-shows-in-its-steps.md) A quadratic shows in its steps, but that was not enough
- [1630](1630-an-energy-that-uses-the-damping.md) An energy that uses the damping
- [1631](1631-read-the-rule-from-the-errors.md) Read a loop's rule from its errors
- [1632](1632-a-proof-does-not-speed-up-stepping.md) A proof does not speed up stepping, yet
- [1635](1635-a-search-for-wrong-answers-from-proven-loops.md) A search for wrong answers from proven loops *(record)*
- [1805](1805-half-the-work-in-a-run.md) Half the work in a run
- [1806](1806-conjugate-gradient-by-its-text.md) Conjugate gradient, known by its text
- [1820](1820-a-scale-only-moves-the-point.md) An error in a column's scale only moves the point
- [1821](1821-descents-as-people-write-them.md) Descents as people write them
- [1830](1830-a-second-search-for-wrong-answers.md) A second search for wrong answers *(record)*
- [1850](1850-a-zero-whose-terms-cancelled.md) A zero whose terms cancelled
- [1851](1851-a-loops-result-is-as-wide-as-its-drift.md) A loop's result is as wide as its drift
- [1852](1852-what-a-held-out-loss-is-bounded-against.md) What a held-out loss is bounded against
- [2101](2101-E1-a-moved-pivot-rounds-a-small-group-away.md) E1: a moved pivot rounded a small group's sum away
- [2102](2102-E2-past-its-limits-the-range-check-is-off.md) E2: past its limits the range check was off, and the job completed
- [2106](2106-E6-a-kept-product-hides-its-cancellation.md) E6: a product with a kept X'X hid its cancellation
- [2150](2150-A3-whole-cells-are-confirmed-together.md) A3: a whole cell was refused for the sake of another
- [2151](2151-A1-a-zero-in-a-large-table.md) A1: a zero in a table of over 4,096 cells was taken for exact
- [2152](2152-A2-a-cap-in-a-later-loop.md) A2: a later or outer loop capped a result that had few digits
- [2153](2153-R10-a-zero-across-sites-hid-a-balance.md) R10: a zero across sites hid a balance that had rounded
- [2154](2154-R7-ties-under-the-narrowed-rule.md) R7: ties were held only to NumPy in any order of the rows
- [2156](2156-the-fuzzer-on-aged-books.md) The fuzzer on aged books
- [2704](2704-K4-repeated-terms-round-one-way.md) K4: the roundings of repeated terms exceeded the estimate
- [2711](2711-K11-the-check-lapsed-behind-its-limits.md) K11: behind its limits the check was weaker, and did not say so
- [2712](2712-K12-printed-text-and-small-cells.md) K12: printed text and small cells are not checked *(superseded by [5503](5503-K12-printing-only-checked-digits.md))*
- [2713](2713-K13-a-bound-leaves-out-digits-that-all-engines-lose.md) K13: a bound leaves out the digits that all engines lose
- [2749](2749-K49-aggregates-in-another-order-were-mispaired.md) K49: aggregates that a run asked in another order were mispaired
- [2754](2754-K54-a-loops-test-was-answered-two-ways.md) K54: a run answered one test in two ways
- [2816](2816-E20-a-cosine-beside-its-peak.md) E20: A cosine beside its peak passed for exact
- [2832](2832-E12-a-moved-pivot-multiplied-leaning-errors.md) E12: A moved pivot multiplied errors that lean one way
- [2833](2833-E31-a-large-result-passed-for-whole.md) E31: A large result passed for a count
- [2834](2834-E32-a-remainder-that-cancels.md) E32: A remainder that cancels was returned
- [3200](3200-K4-a-score-of-few-values.md) K4: a score of few values repeats its terms too
- [3201](3201-K11-windows-in-carried-recipes.md) K11: windows in carried recipes, and a margin that more runs removed
- [3202](3202-A2-the-last-turn-of-an-outer-loop.md) A2: nothing corrects an outer loop's last turn
- [3203](3203-R7-chaos-before-a-later-loop.md) R7: a later loop hid the chaos of an earlier one
- [3208](3208-R10-K22-K49-what-stays-open.md) R10, K22, K49: what stays open, and why
- [3701](3701-K12-printed-numbers-and-small-counts.md) K12: printed numbers and small counts *(superseded by [5503](5503-K12-printing-only-checked-digits.md))*
- [3702](3702-K11-the-range-of-a-cancelled-mean.md) K11: the range of a cancelled mean
- [3703](3703-E11-gaps-that-became-numbers.md) E11: gaps and empty cohorts that became plausible numbers
- [3704](3704-E12-cells-whose-roundings-lean.md) E12: cells of X'X whose roundings lean one way
- [4100](4100-E30-whole-places-cancelled-in-a-solver.md) E30: Errors of whole last places cancelled in a solver
- [5000](5000-a-second-reading-of-K11-R7-R10.md) A second reading of K11, R7 and R10 *(record)*
- [5001](5001-carry-the-product-with-the-residual.md) Carry the product with a carried residual
- [5002](5002-a-mean-is-good-to-a-few-places.md) A compensated mean is good to a few last places
- [5501](5501-V7-slopes-apart-from-the-intercept.md) V7: slopes are checked apart from the intercept
- [5502](5502-A2-results-that-are-fed-back.md) A2: a result that is fed back has its range in every turn
- [5503](5503-K12-printing-only-checked-digits.md) K12: printing only the digits that were checked
- [5520](5520-a-second-reading-of-the-accuracy-changes.md) A second reading of the changes to the accuracy check *(record)*
- [6301](6301-perturb-the-table-and-not-the-cells.md) Perturb the table, and not the cells
- [6302](6302-one-trip-for-each-iteration.md) One round trip for each iteration
- [6303](6303-room-in-a-descents-proof.md) Room in a descent's proof
- [6304](6304-a-solver-at-a-converged-gradient.md) A solver at a converged gradient
- [7201](7201-one-sum-for-all-runs.md) One sum for all of a job's runs
- [7202](7202-why-a-solver-made-hundreds-of-passes.md) Why a solver made hundreds of passes, and why one repeated its trips
- [7300](7300-runs-are-compared-by-place.md) The runs' aggregates are compared by their place in the script
- [7802](7802-E50-a-tie-of-zero-eigenvalues.md) E50: a tie of zero eigenvalues passes by luck *(superseded in part by [8800](8800-tied-vectors-are-turned.md))*
- [8200](8200-products-from-the-span.md) A solver's products follow from its first few
- [8202](8202-newton-cg-that-stops-early.md) E82: Newton-CG that stops early is still refused *(record)*
- [8800](8800-tied-vectors-are-turned.md) E50: tied vectors are turned
- [8806](8806-a-wrong-answer-beyond-the-range.md) A wrong answer beyond the range of doubles *(record)*
- [8920](8920-a-second-look-at-the-span-and-the-ties.md) A second look at the span, the ties and the links *(record)*
- [9000](9000-keep-the-digits-or-state-the-loss.md) A site keeps a sum's digits, or states their loss
- [9001](9001-WA1-a-product-cancelled-unnoticed.md) WA1: a product cancelled unnoticed
- [9002](9002-WA2-a-guessed-pivot-rounded-a-fit.md) WA2: a guessed pivot rounded a fit
- [9003](9003-WA3-a-shared-table-rounded-a-cohort.md) WA3: a shared table rounded a cohort
- [9004](9004-WA14-rounding-that-overflowed-in-all-runs.md) WA14: rounding that overflowed in all runs
- [9005](9005-the-fuzzer-on-few-values.md) The fuzzer on columns with few values, and 50 million such rows *(record)*
- [9006](9006-three-limits-of-the-accuracy-check.md) Three admitted limits of the accuracy check *(record)*
- [9007](9007-WA22-a-wide-product-under-a-scores-flag.md) WA22: a wide product under a score's flag lost its digits

## A site's scan and its kernels (`scan`)

- [0002](0002-share-the-scan.md) Jobs share one pass over the data
- [0015](0015-the-stacked-kernels.md) The stacked kernels
- [0016](0016-views-are-folded.md) Jobs stack on the raw rows
- [0019](0019-the-circle.md) Who rides, and how fast the circle turns *(superseded in part by [0240](0240-passes-that-pace-themselves.md))*
- [0021](0021-a-third-more-from-the-scan.md) A third more from the scan
- [0022](0022-sixteen-registers-and-a-cold-start.md) Sixteen registers, a small cache and a cold start
- [0023](0023-the-gram-kernel.md) One small register block builds X'X
- [0026](0026-kept-gram-products.md) A product with a kept table, judged without a pass
- [0027](0027-warming-a-site.md) A site warms up on made-up rows
- [0042](0042-a-cold-coordinator.md) A cold coordinator is slow to accept a burst
- [0054](0054-convoys.md) Iterating jobs travel in two convoys *(superseded by [0240](0240-passes-that-pace-themselves.md))*
- [0073](0073-slices-that-were-not-inlined.md) Slices that were not inlined
- [0076](0076-a-shared-pass-is-not-a-short-one.md) A shared pass is not a short one
- [0081](0081-what-a-tile-costs.md) What a tile costs besides its arithmetic
- [0082](0082-idle-cores.md) Why a fifth of the cores were idle *(superseded in part by [0240](0240-passes-that-pace-themselves.md))*
- [0090](0090-the-compiler-was-a-quarter-of-the-start.md) The compiler was a quarter of the start
- [0091](0091-warming-the-real-paths.md) Warm the real paths, and do less at the door
- [0092](0092-wide-strips.md) Wide strips, and a block for sixteen registers
- [0135](0135-convoys-that-ended-together.md) Convoys that ended together *(superseded by [0240](0240-passes-that-pace-themselves.md))*
- [0136](0136-a-convoy-boards-at-once.md) A convoy boards at once *(superseded by [0240](0240-passes-that-pace-themselves.md))*
- [0137](0137-what-is-left-in-the-scan.md) What is left in the scan
- [0240](0240-passes-that-pace-themselves.md) Passes that pace themselves
- [0241](0241-cleaned-columns.md) Cleaned columns are computed once *(superseded in part by [6101](6101-the-prepared-column-in-the-scan.md))*
- [0380](0380-light-passes-in-step-with-heavy-ones.md) Light passes moved in step with heavy ones
- [0572](0572-plans-before-admission.md) H2: one script ran a site out of memory, and other jobs then hung there
- [0573](0573-evidence-by-threshold.md) H3: column means by segment killed a site
- [0586](0586-read-buffers.md) H16: a site passed its memory limit through buffers that nobody paid for
- [0820](0820-sums-that-do-not-fit-in-one-pass.md) Sums that do not fit in one pass
- [0823](0823-a-large-step-waits-without-its-work.md) A large step waits without its work
- [0910](0910-a-round-trip-too-large-for-a-site.md) H2, again: a round trip that was too large for a site was refused whole
- [1220](1220-a-bad-page-under-a-kept-product.md) A bad page under a product with a kept table
- [1260](1260-short-loops-among-a-bursts-passes.md) Short loops among a burst's passes
- [1261](1261-a-review-of-the-tiny-passes.md) A review of the tiny passes *(record)*
- [1480](1480-shift-each-cell-and-scale-once.md) Shift each cell, and scale each sum once
- [1481](1481-noise-in-vectors-and-one-copy.md) Noise in vectors, and one copy of each tile
- [1482](1482-bound-a-column-once.md) Bound a column once
- [1483](1483-warming-up-is-most-of-a-short-life.md) Warming up is most of a short-lived node's work
- [1484](1484-slower-passes-at-small-sites.md) Slower passes at small sites: no gain shown
- [1500](1500-the-products-of-a-path.md) The products of a path
- [1501](1501-one-bound-for-all-points.md) One bound for all of a path's points
- [1595](1595-sharing-the-scan-by-service.md) Sharing the scan by the service that a job has had
- [1611](1611-cohorts-share-their-rows-products.md) Cohorts share their rows' products *(superseded in part by [6201](6201-one-table-for-each-curve-and-cohort.md))*
- [1731](1731-moments-after-an-append.md) A table of moments goes on from the last version's
- [1790](1790-plain-sums-compensate-each-addition.md) Plain sums compensate each addition
- [1791](1791-spend-the-proofs-room.md) Spend the proof's room
- [1792](1792-clamps-are-bounded-once.md) Fills and clamps are bounded once
- [1793](1793-derived-tables-on-a-loan-tape.md) Derived tables on a loan tape *(superseded in part by [6101](6101-the-prepared-column-in-the-scan.md))*
- [1835](1835-kept-evidence-decides-as-a-fresh-audit.md) Kept evidence serves only if a fresh audit would agree
- [1870](1870-each-job-keeps-its-computed-gram.md) Each job keeps the X'X of its computed columns *(superseded by [6202](6202-a-solvers-table-and-sample.md))*
- [1891](1891-room-for-consumers-on-many-threads.md) Room for consumers on many threads
- [2525](2525-T25-a-costly-pass-holds-every-scan-thread.md) T25: One wide job's thorough check held every scan thread, and outlasted its cancel
- [5004](5004-the-prepared-column.md) The interface of a prepared column
- [6101](6101-the-prepared-column-in-the-scan.md) The prepared column in the scan
- [6201](6201-one-table-for-each-curve-and-cohort.md) One table for each curve and cohort
- [6202](6202-a-solvers-table-and-sample.md) A solver's table and sample stay its own
- [6305](6305-a-second-reading-of-the-shared-tables.md) A second reading of the shared tables *(record)*
- [7301](7301-sums-from-shared-summaries.md) Means and deviations from shared summaries
- [8300](8300-one-reader-for-wide-curves.md) One reader for wide curves
- [8302](8302-preparing-along-the-row.md) Preparing along the row

## Disclosure rules and policies (`disclosure`)

- [0004](0004-what-50-rows-means.md) What "at least 50 rows" means
- [0017](0017-certificates.md) The gate proves most cells without looking at their terms
- [0018](0018-reading-the-rules.md) Where the rules needed reading
- [0024](0024-evidence-for-80000-cells.md) Judging 80,000 cells for a fraction of summing them
- [0031](0031-changes-and-keys.md) Counting changed rows, and speaking of keys
- [0060](0060-a-hostile-reader.md) A hostile reader
- [0061](0061-approving-shapes.md) Approving a script without reading it at the site
- [0101](0101-what-a-site-tells-unasked.md) What a site tells unasked
- [0102](0102-a-second-hostile-reader.md) Closing what the readers left open
- [0103](0103-slices-and-products.md) A site's whole range, and a product over rows
- [0104](0104-fuzzing-with-coverage.md) Fuzzing with coverage
- [0155](0155-a-tiny-lenders-count.md) A tiny lender's row count
- [0162](0162-a-seam-is-not-a-filter.md) A seam is not a filter, and a label may have signs *(superseded in part by [0281](0281-a-proof-in-place-of-probes.md))*
- [0182](0182-seams-and-the-secret-count-reviewed.md) Seams, moved weights and the secret count, reviewed *(superseded in part by [0281](0281-a-proof-in-place-of-probes.md))*
- [0251](0251-naming-a-refused-column.md) Naming a refused column by asking again
- [0257](0257-attacking-the-modellers-tools.md) Attacking schemas, folds, bins and predicted loops *(record)*
- [0280](0280-a-module-for-the-gate.md) A module for the gate, and one for masked exchange
- [0281](0281-a-proof-in-place-of-probes.md) A proof in place of probes
- [0282](0282-refusals-that-a-job-survives.md) Refusals that a job survives
- [0361](0361-two-leaks-by-way-of-the-files.md) Two leaks by way of the files
- [0450](0450-attacking-the-mended-surface.md) Attacking the mended surface *(record)*
- [0601](0601-only-the-policy-stops-an-analyst.md) Only the policy stops an analyst
- [0602](0602-rows-that-contribute-next-to-nothing.md) Rows that contribute next to nothing
- [0603](0603-a-step-names-its-script.md) A step names its script
- [0604](0604-approving-text-and-dates.md) Approving scripts on text and dates
- [0605](0605-values-that-other-members-can-move.md) Values that other members can move
- [0606](0606-a-policy-binds-work-under-way.md) A policy binds work that is under way
- [0770](0770-a-check-of-ranges-tells-one-bit.md) What a check of ranges tells of single rows
- [0950](0950-approving-a-fused-scores-premise.md) Approving a fused score's premise
- [0980](0980-a-loop-that-a-member-keeps-turning.md) A loop that a member keeps turning
- [0981](0981-what-the-rule-on-negligible-rows-refuses.md) What the rule on negligible rows refuses
- [1151](1151-what-a-member-can-separate.md) Sums that a member can take apart, and paths that it can choose
- [1152](1152-a-tied-row-in-the-estimated-error.md) A tied row in the estimated error
- [1221](1221-ranges-under-new-approvals.md) Ranges under approvals that changed during a scan
- [1223](1223-a-threshold-made-of-an-underflow.md) A threshold made of an underflow
- [1336](1336-one-of-two-approvals-of-a-script-counted.md) One of two approvals of a script counted
- [1565](1565-a-site-judges-arguments-not-rehearsals.md) A site judges arguments, not rehearsals
- [1566](1566-declared-segments-are-not-enough.md) Declared segments are not enough *(superseded in part by [6400](6400-certified-groups.md))*
- [1665](1665-what-the-librarys-answers-give-away.md) What the library's answers give away
- [1760](1760-noise-keyed-on-the-rows.md) Noise that is keyed on the rows
- [1761](1761-the-same-rows-and-the-rare-ones.md) The same rows for every curve, and a site that looks for rare ones
- [1762](1762-what-exact-answers-leave-open.md) What exact answers leave open
- [1763](1763-an-old-version-serves-only-repeats.md) An old version serves only repeats
- [1841](1841-how-much-subtraction-gives.md) How much subtraction gives *(record)*
- [1880](1880-bins-with-rows-in-every-part.md) Bins with rows in every part *(superseded by [6500](6500-the-library-reads-certified-bins.md))*
- [1945](1945-an-approval-misses-a-weighted-loss.md) An approval misses the path of a weighted loss *(superseded by [5003](5003-an-approval-covers-a-masked-loss.md))*
- [2401](2401-X1-class-weights-are-a-free-threshold.md) X1: class weights were a free threshold in any numeric column
- [2403](2403-X3-fewer-rows-than-columns.md) X3: X'X of fewer rows than columns gave every row's income
- [2404](2404-X4-sums-before-and-after-an-append.md) X4: sums in bins, before and after an append, gave the new rows
- [2405](2405-X5-two-cohorts-differ-by-a-few-rows.md) X5: two cohorts differed by a few rows in a bin or a flag
- [2406](2406-X6-versions-differ-by-one-row.md) X6: two versions differed by one row in a bin, and the manual's erasure gave the borrower away *(superseded in part by [7000](7000-rolling-books.md))*
- [2407](2407-X7-columns-that-nearly-coincide.md) X7: two groupings, columns or segments that nearly coincide gave a whole row
- [2408](2408-X8-a-standard-amount-gives-its-exception.md) X8: an amount that is mostly one standard value gave its one exception
- [2409](2409-X9-named-sites-steer-an-approved-script.md) X9: any analyst could steer an approved fit by naming its sites
- [2410](2410-X10-an-erased-borrowers-rare-value-stays.md) X10: an erased borrower's rare value stayed in the stored schema
- [2450](2450-every-sum-is-judged-in-each-part.md) Every sum is judged in each part *(superseded in part by [6401](6401-checks-before-the-pass.md))*
- [2451](2451-a-refresh-gives-away-the-borrower-who-left.md) A monthly refresh gave away the one borrower who had left *(superseded by [7000](7000-rolling-books.md))*
- [2452](2452-gaps-that-nearly-coincide.md) Two columns whose gaps nearly coincide give a whole row
- [2453](2453-new-rows-of-one-value-hide-nothing.md) New rows with a standard amount did not hide an erased borrower's
- [2454](2454-near-copies-within-a-segment.md) Two amounts that are near copies within one segment give one borrower's
- [2455](2455-a-standard-amount-by-two-more-routes.md) A standard amount still gives its one exception, by two routes
- [2456](2456-a-probe-refused-for-another-sites-rows.md) A probe of one lender was refused for another's rows, and the fixed fill moved
- [2457](2457-a-thin-batch-refuses-last-years-cohort.md) Ten defaults in a new month stop default models, even of last year *(superseded by [7000](7000-rolling-books.md))*
- [2458](2458-S12-two-jobs-bins-differ-by-a-few-rows.md) S12: two jobs' bins differed by a few rows *(superseded in part by [6400](6400-certified-groups.md))*
- [2459](2459-where-the-rule-is-weaker-than-its-slogan.md) Where the rule for parts asks less than every combination
- [2460](2460-S5-a-site-counts-its-tied-rows.md) S5: a row on an approved script's threshold showed in the estimated error
- [2463](2463-X7-the-bins-of-two-columns-nearly-coincide.md) X7: the bins of two columns that nearly coincide give a whole row *(superseded by [7401](7401-one-rule-for-two-columns-bins.md))*
- [2810](2810-X7-a-flag-for-a-middle-band.md) X7: A flag for a middle band *(superseded by [7401](7401-one-rule-for-two-columns-bins.md))*
- [3000](3000-X7-two-columns-bins-keep-apart.md) X7: the bins of two columns differed by one borrower *(superseded by [7401](7401-one-rule-for-two-columns-bins.md))*
- [3001](3001-X8-a-counts-exception-in-a-bin.md) X8: a count gave its one exception in a bin
- [3003](3003-X12-a-multiple-but-for-one-row.md) X12: a column that follows from others in all rows but one
- [3005](3005-K1-a-levels-one-loss-and-a-clips-one-row.md) K1, K33: a level's one loss, a clip's one row, and what exact answers still tell
- [3104](3104-K32-a-near-copy-under-another-name.md) K32: a near copy of a dataset under another name gave a borrower away
- [3105](3105-K37-what-an-erasure-leaves.md) K37: a cancelled job ran on an old version, and an erasure leaves a key
- [3106](3106-K31-rows-are-not-people.md) K31: the rules count rows, and not people *(superseded in part by [5701](5701-the-gate-counts-people.md))*
- [3108](3108-K29-K30-K34-parties-that-lie.md) K29, K30 and K34: a coordinator or a member that lies
- [3802](3802-X14-a-ratios-gaps-and-one-more-row.md) X14: A ratio's gaps were its numerator's and one borrower
- [3803](3803-X7-a-band-is-a-cut-beside-an-edge.md) X7: A band is a cut among the rows on one side of an edge *(superseded by [7401](7401-one-rule-for-two-columns-bins.md))*
- [3805](3805-X15-an-old-append-denied-every-job.md) X15: An append that 0.2.0 had served made the upgraded site deny every job
- [4252](4252-M23-further-columns-denied-every-job.md) M23: Further columns after an append denied every job
- [5003](5003-an-approval-covers-a-masked-loss.md) An approval covers the path of a masked loss
- [5005](5005-the-certificate.md) The interface of a version's certified groups *(superseded by [6400](6400-certified-groups.md))*
- [5600](5600-what-filled-the-sites-heaps.md) What filled the sites' heaps, and how the policy is charged
- [5601](5601-pairs-are-counted-from-bitmaps.md) Pairs of sets are counted from bitmaps, once for each version
- [6400](6400-certified-groups.md) Groups are certified by a survey, when a job first asks
- [6401](6401-checks-before-the-pass.md) The part rule runs before the pass
- [6402](6402-what-the-checks-cost.md) What the policy's checks cost
- [6420](6420-probing-certified-groups-and-outcomes.md) Certified groups and declared outcomes, tried by someone who did not build them *(record)*
- [6600](6600-attacking-declared-outcomes.md) Declared outcomes, attacked before they were built
- [7100](7100-an-attack-on-the-rules-for-versions.md) An attack on the rules for versions *(record)*
- [7102](7102-twelve-rolling-months.md) Twelve rolling months
- [7400](7400-one-fill-and-nested-levels.md) One fill for all lenders, and levels that nest between cohorts
- [7401](7401-one-rule-for-two-columns-bins.md) One rule for two columns' bins
- [7402](7402-a-shape-is-judged-once.md) A sum's shape is judged once
- [7900](7900-probing-the-new-rules.md) Probing the rules for versions, products and cut-offs *(record)*
- [8000](8000-an-outcome-in-a-scores-bands.md) An outcome is counted in a score's bands, and a refused sum is estimated
- [8001](8001-rare-levels-have-one-host.md) Rare levels join a common level at one end *(superseded in part by [8804](8804-rare-levels-keep-their-host.md))*
- [8002](8002-K73-J9-changed-defaults-and-a-partner.md) The secret count knows a version's new loans, but not its other changes *(record)*
- [8804](8804-rare-levels-keep-their-host.md) Rare levels keep their host
- [8900](8900-a-check-of-segments-and-bands.md) A check of the rules for segments and for a score's bands *(record)*
- [9300](9300-one-rule-for-cells.md) One rule for the cells of a sum
- [9301](9301-a-product-with-a-flag-must-be-listed.md) A product or ratio with a flag must be listed
- [9302](9302-LK1-ridges-list-the-defaulters.md) LK1: Two ridges listed defaulters' incomes
- [9303](9303-LK2-three-flags-give-one-row.md) LK2: Products gave the row of the one borrower with three flags
- [9304](9304-LK3-a-product-leaves-one-row-out.md) LK3: One call of `means` gave one loan's fee
- [9305](9305-LK6-a-ridge-sums-three-rows.md) LK6: A ridge gave a sum over three rows
- [9306](9306-LK7-a-spline-gives-one-default.md) LK7: A spline gave the one default beyond a knot
- [9307](9307-X17-a-clip-gives-its-few-events.md) X17: A ridge with and without a clip gave the few events beyond it
- [9308](9308-K82-products-give-withheld-cells.md) K82: A solver's products gave the withheld cells of X'X
- [9310](9310-LK20-a-validation-sums-a-thin-cell.md) LK20: A validation summed a cell that every fit is refused
- [9311](9311-LK21-two-values-are-a-flag.md) LK21: A number with two or three values made no classes
- [9312](9312-LK22-a-product-lacks-the-gaps.md) LK22: A product left out the gaps that a fit fills
- [9313](9313-LK23-a-level-is-pooled-in-two-ways.md) LK23: A fit and a table pooled a thin level differently
- [9402](9402-LK4-two-fills-give-the-one-gap.md) LK4: Two fills gave the only borrower with a gap
- [9403](9403-LK5-a-clip-and-bins-give-the-one-gap.md) LK5: Means by bins, less a clipped fit, gave the only borrower with a gap

## The library and the Python client (`library`)

- [0071](0071-estimators-that-pass-the-check.md) Estimators that pass the accuracy check
- [0254](0254-bins-that-every-site-accepts.md) Bins that every site accepts *(superseded by [6500](6500-the-library-reads-certified-bins.md))*
- [0255](0255-auc-from-bins.md) AUC and KS from a few bins *(superseded by [1775](1775-an-auc-without-bins.md))*
- [0256](0256-fitting-without-the-hessian.md) Fitting where the Hessian would rest on a few rows *(superseded in part by [6602](6602-newton-with-withheld-blocks.md))*
- [0440](0440-thirty-tasks-of-a-modeller.md) Thirty tasks of a modeller *(record)*
- [0522](0522-no-fill-of-zero.md) A missing cell is never filled with an invented number
- [0523](0523-columns-of-a-dataset-with-other-keys.md) A column of another dataset must have the same keys
- [0524](0524-a-missing-flag-is-not-true.md) A missing flag is neither true nor false
- [0525](0525-one-version-for-each-call.md) One call of the client sees one version of each site
- [0528](0528-psi-of-cohorts-that-hardly-overlap.md) The stability index of cohorts that hardly overlap
- [0529](0529-infinite-and-far-values.md) Infinite and far values stay in their bins
- [0535](0535-log-likelihood-from-the-score.md) The log-likelihood is taken from the score
- [0536](0536-no-parameter-is-passed-over.md) An estimator uses each parameter or refuses it
- [0537](0537-one-meaning-at-home-and-at-the-sites.md) An expression or a model means the same at home as at the sites
- [0760](0760-fits-without-a-hessian.md) Two flaws of a fit without a Hessian
- [0761](0761-missing-cells-in-the-top-bin.md) Missing cells in the top bin are not high values
- [0830](0830-bins-that-a-few-rows-keep-whole.md) Quantiles in a bin that one lender's few rows keep whole
- [0831](0831-shifts-within-one-bin.md) The stability index of a shift within one bin
- [0832](0832-rows-without-a-score.md) Rows that infinities leave without a score
- [0834](0834-winsorizing-that-clips-nothing.md) Winsorizing that clips nothing
- [0835](0835-correlations-with-infinities.md) Correlations with infinities
- [1132](1132-names-and-dates-in-expressions.md) Names and dates that an expression misread
- [1134](1134-a-fit-that-changed-afterwards.md) A fit that changed afterwards
- [1135](1135-models-without-slopes.md) Models without slopes, and columns with one value
- [1136](1136-a-ridges-approximate-errors.md) A ridge's approximate standard errors
- [1137](1137-the-smaller-findings.md) The smaller findings in the client, the command and the language
- [1230](1230-a-dependence-across-a-withheld-block.md) A dependence across a withheld block
- [1232](1232-columns-taken-for-constant.md) Columns that were taken for constant
- [1233](1233-three-remainders-in-the-client.md) Three remainders in the client and the command
- [1324](1324-three-faults-of-the-estimators.md) Three faults of the estimators
- [1345](1345-bfgs-stops-short-along-a-dependence.md) BFGS stopped short along a dependence
- [1346](1346-scores-beyond-a-links-clamp.md) Scores beyond a link's clamp
- [1440](1440-weights-in-the-dispersion-and-the-classes.md) Weights in the dispersion and in the classes
- [1441](1441-no-standard-error-without-a-bound.md) No standard error without a bound *(superseded by [6602](6602-newton-with-withheld-blocks.md))*
- [1442](1442-one-descent-and-a-second-start.md) One descent, and a second start in place of three checks
- [1443](1443-a-total-beside-its-parts.md) A total beside its parts
- [1450](1450-weights-reach-the-bins.md) Weights reach everything that a fit learns
- [1451](1451-a-table-that-gives-every-score.md) A points table that gives every score
- [1452](1452-levels-merge-by-risk.md) Levels merge with their neighbours in risk *(superseded by [6500](6500-the-library-reads-certified-bins.md))*
- [1453](1453-a-few-zeros-under-a-logarithm.md) A few zeros under a logarithm
- [1454](1454-a-fill-by-comparisons-is-a-filter.md) A fill by comparisons is a filter
- [1455](1455-a-sweep-of-fits.md) A sweep of fits *(record)*
- [1476](1476-a-text-column-that-was-filled.md) A text column that was filled
- [1580](1580-the-search-for-bins-inside-one-job.md) The search for bins inside one job *(superseded by [6500](6500-the-library-reads-certified-bins.md))*
- [1581](1581-a-probe-is-taken-as-given.md) A probe's answer is taken as given
- [1775](1775-an-auc-without-bins.md) An AUC without bins *(superseded in part by [7800](7800-a-models-review.md))*
- [1776](1776-searches-that-write-only-losses.md) Searches that write only losses
- [1777](1777-a-model-as-sql.md) A model as SQL
- [1778](1778-where-a-validations-time-went.md) Where a validation's time went
- [1840](1840-weights-and-searches-on-other-data.md) Weights and searches on other data *(record)*
- [2201](2201-C1-gaps-are-filled-with-the-maximum.md) C1: Gaps were filled with a column's largest value
- [2202](2202-C2-a-ratios-bins-count-other-rows.md) C2: The bins of a ratio counted other rows than they held
- [2203](2203-C3-a-one-hot-fit-merges-a-large-level.md) C3: A one-hot fit merged a large level
- [2204](2204-C4-own-rows-are-read-otherwise.md) C4: Rows scored in Python or SQL were not read as the sites read them
- [2205](2205-C5-a-copied-model-forgets-its-lenders.md) C5: A copied or pickled model forgot which lenders it may use
- [2206](2206-C6-a-recorded-fit-ignores-a-column.md) C6: A recorded fit, run after an append, held a coefficient at 0
- [2207](2207-C7-a-blur-passes-its-bound.md) C7: A validation's blur passed its stated bound
- [2208](2208-C8-a-warning-moves-the-folds-iterations.md) C8: A cross-validation that warned gave wrong `n_iter_`
- [2209](2209-C9-a-new-level-ends-monitoring.md) C9: One new level ended the validation of every earlier model
- [2210](2210-C10-what-the-policy-lists-is-denied.md) C10: a listed weight, and a declared segment of a one-column dataset, were denied
- [2211](2211-C11-means-merges-levels-without-gaps.md) C11: `means(by=)` merged levels that every site would release
- [2212](2212-C12-the-search-for-bins-ends-early.md) C12: The search for bins ended at about the eighth digit *(superseded by [6500](6500-the-library-reads-certified-bins.md))*
- [2213](2213-C13-a-date-meets-a-bare-number.md) C13: A date compared with 20220101 selected the wrong cohort
- [2214](2214-C14-procedures-compute-with-text-codes.md) C14: Procedures computed with a text column's codes
- [2216](2216-C16-conjugate-gradient-stops-beside-a-large-column.md) C16: `ridge_cg` gave about 0 for every coefficient beside a very large column
- [2217](2217-C17-a-misspelt-site-in-a-formula.md) C17: `site(...)` in a formula took a name that is no site's
- [2250](2250-the-same-fits-under-both-policies.md) The same fits under both policies
- [2251](2251-a-condition-makes-non-events-of-gaps.md) A label that is a condition made non-events of rows without an outcome
- [2718](2718-K18-the-auc-of-a-score-that-hardly-varies.md) K18: The AUC of a score that hardly varies was far off
- [2719](2719-K19-the-clients-statistics-stood-in-for-others.md) K19: Some of the client's statistics stood in for others
- [2811](2811-C21-a-fit-without-a-hessian-is-refused.md) C21: A penalized fit without a Hessian is refused
- [2812](2812-C22-a-quantile-without-one-lender.md) C22: A quantile was taken from the other lenders' rows
- [2818](2818-C30-yes-and-no-were-unseen-levels.md) C30: `yes` and `no` were scored as unseen levels
- [2819](2819-C31-days-met-a-model-of-ticks.md) C31: Days met a model that was fitted on ticks
- [2820](2820-M20-a-withheld-dataset-did-not-exist.md) M20: Python said that a withheld dataset does not exist
- [2821](2821-C32-a-lender-without-the-cohort-set-its-bins.md) C32: A lender with no row of a cohort set the size of its bins
- [2824](2824-C33-a-mode-that-hidden-rows-outnumber.md) C33: A mode that hidden rows outnumber
- [2825](2825-C34-nat-changed-a-saved-models-scores.md) C34: The text `NAT` changed a saved model's scores
- [3004](3004-X13-a-column-and-its-logarithm.md) X13: the histograms of a column and its logarithm count the rows between their edges
- [3204](3204-K20-numbers-that-were-taken-for-codes.md) K20: numbers that were taken for codes
- [3205](3205-K19-how-near-a-dependence-must-be.md) K19: how near a dependence must be to count as exact *(superseded by [5500](5500-K19-only-whole-number-relations-are-exact.md))*
- [3206](3206-E9-a-probits-tail-was-a-filter.md) E9: a probit's tail was taken for a filter
- [3207](3207-C18-C19-cells-of-other-types.md) C18, C19: the client misread durations, decimals and bytes
- [3209](3209-C20-an-edge-whose-logarithm-is-zero.md) C20: an edge whose logarithm is zero was left to rounding
- [3700](3700-E10-an-argument-that-was-taken-for-a-code.md) E10: an argument that was taken for a level's code
- [3800](3800-C24-psi-left-out-a-lender.md) C24: `psi` stated a shift that was not there
- [3801](3801-C25-a-number-without-edges-had-one-bin.md) C25: Means by a number without edges were the whole cohort's
- [3804](3804-C26-levels-were-merged-by-their-size.md) C26: Levels were merged by their size, and not by their risk
- [4000](4000-C40-a-missing-flag-was-true-in-a-formula.md) C40: A missing flag was true in a formula, and a missing outcome was good
- [4003](4003-C41-a-withheld-figure-is-shown-as-zero.md) C41: A withheld figure is shown as 0
- [4200](4200-C42-a-mode-at-a-higher-threshold.md) C42: A mode at a higher threshold, and in a tail
- [4201](4201-C43-C44-bins-that-serve-the-call-badly.md) C43, C44: Bins that serve the call badly
- [4202](4202-C45-hints-that-the-policy-denies.md) C45: Hints that the policy denies
- [4250](4250-M22-a-dataset-that-came-or-went-during-a-call.md) M22: A dataset that came or went during a call was called unknown
- [5202](5202-C23-ticks-and-16-bits.md) C23: ticks and 16-bit numbers in an exported query
- [5400](5400-means-merge-neighbours.md) `means` merges neighbours, for each column alone
- [5401](5401-psi-has-the-bins-asked-for.md) A stability index has the bins that were asked for, or is refused
- [5402](5402-special-codes-stay-apart.md) A special code stays apart from real values
- [5403](5403-the-median-of-a-capped-column.md) The median of a column that is mostly at its cap
- [5500](5500-K19-only-whole-number-relations-are-exact.md) K19: only a relation of whole numbers is exact *(superseded by [7200](7200-K19-fit-the-remainder.md))*
- [6300](6300-K19-a-remainder-must-be-rounding-and-say-nothing.md) K19: a remainder must be rounding, and say nothing of the label *(superseded by [7200](7200-K19-fit-the-remainder.md))*
- [6500](6500-the-library-reads-certified-bins.md) The library reads certified bins, and no longer searches
- [6601](6601-leaving-out-lenders-that-cannot-answer.md) Leaving out the lenders that cannot answer
- [6602](6602-newton-with-withheld-blocks.md) Newton's steps, and standard errors, where blocks of the Hessian are withheld *(superseded in part by [9215](9215-N8-standard-errors-without-a-bound.md))*
- [7200](7200-K19-fit-the-remainder.md) K19: fit the remainder, and guess nothing
- [7800](7800-a-models-review.md) A model's review, without a new guard
- [9201](9201-RO2-compare-on-two-versions.md) RO2: compare validated on two versions
- [9202](9202-RO3-a-fit-mixed-two-versions.md) RO3: a fit mixed two versions
- [9203](9203-RO5-a-month-from-some-lenders.md) RO5: monitor described a month from only some lenders
- [9204](9204-RO6-an-old-default-rate.md) RO6: monitor passed an old default rate for current
- [9205](9205-RO7-cutoffs-dated-a-segment-too-late.md) RO7: cutoffs dated a segment later than its rows
- [9206](9206-RO8-older-rows-in-silence.md) RO8: calls were answered from older rows in silence
- [9207](9207-WA7-score-took-an-endless-date-for-a-gap.md) WA7: score took an endless date for a gap
- [9208](9208-WA9-where-able-dropped-able-lenders.md) WA9: where_able dropped able lenders
- [9209](9209-WA11-a-resumed-check-was-true.md) WA11: a resumed check was always true
- [9210](9210-WA12-an-estimate-passed-for-exact.md) WA12: monitor gave an estimate as exact
- [9211](9211-E83-the-lowest-bands-loss.md) E83: the lowest band's estimated loss, and the AUC of few scores
- [9212](9212-C33-a-shift-beside-a-common-value.md) C33: a shift beside a common value
- [9213](9213-ST12-a-month-without-outcomes.md) ST12: a month without outcomes ended monitor
- [9214](9214-ST16-check-passed-a-denied-fit.md) ST16: check passed a fit that was denied
- [9215](9215-N8-standard-errors-without-a-bound.md) N8: standard errors were estimates with no bound
- [9216](9216-WA17-a-lenders-column-for-the-partners.md) WA17: score took a lender's column for the partner's
- [9217](9217-where-able-named-a-request-id-that-failed.md) where_able named a request id that then failed
- [9218](9218-HA18-correlation-of-400-columns.md) HA18: correlation of 400 columns was refused
- [9219](9219-a-column-named-intercept.md) leave_one_lender_out lost a column named intercept
- [9400](9400-WA16-the-rarer-value-as-the-default-fill.md) WA16: The default fill was a column's rarer value
- [9401](9401-WA8-gaps-joined-the-best-band.md) WA8: Borrowers whom the bureau lacks shared a bin with its best scores
- [9410](9410-repairs-for-thin-cells.md) A fit repairs its encoding before the sites would refuse it
- [9411](9411-what-the-repairs-cost.md) What the rule on thin cells costs a modeller, with its repairs *(record)*
- [9412](9412-WA20-moved-knots-were-not-reported.md) WA20: A repair moved knots and edges in silence
- [9413](9413-HA30-a-repair-spins-the-coordinator.md) HA30: A repair spun a coordinator's core
- [9518](9518-WA23-the-last-date-of-pandas.md) WA23: `predict` took the last date of pandas for infinity

## Partners' columns (`joins`)

- [0005](0005-partner-columns.md) Products of a lender's and a partner's columns
- [0064](0064-the-masked-product-on-the-stand-in.md) The masked product on the stand-in *(record)*
- [0065](0065-certifying-cells-that-no-site-holds.md) Certifying cells that no site holds
- [0066](0066-what-the-dealer-may-see.md) What the dealer may see
- [0079](0079-a-second-reader.md) A second reader of the masked product and the planner *(record)*
- [0153](0153-the-masked-fixes-read-again.md) The fixes to the masked product, read again *(record)*
- [0154](0154-counting-in-secret.md) Counting the rows that two sites share, in secret
- [0253](0253-a-label-across-sites.md) A label across sites
- [0539](0539-a-pooled-run-pairs-rows-as-a-cluster-does.md) A pooled run orders and pairs rows as a cluster does (W19)
- [0583](0583-one-outage-for-each-pair-of-sites.md) One outage for each pair of sites
- [0584](0584-an-outage-begins-when-the-peer-was-last-heard.md) An outage begins when the peer was last heard
- [0585](0585-keep-alives-between-sites.md) Keep-alives between sites
- [0626](0626-the-checks-copies-are-priced.md) The accuracy check's copies of a masked product are priced
- [0940](0940-two-sites-busy-by-turns.md) Two sites that were busy by turns
- [0952](0952-extreme-constants-across-sites.md) Extreme constants across sites (R9)
- [1010](1010-later-builds-give-way.md) Later builds give way to one that waits for memory
- [1011](1011-a-pairs-outage-outlasts-its-leader.md) A pair's outage is timed across leaders *(record)*
- [1012](1012-a-stuck-site-ends-its-try.md) A site that is stuck ends its own try
- [1013](1013-jobs-that-came-after-a-link-healed.md) Jobs that came after a link had healed
- [1022](1022-one-extreme-constant-across-sites.md) One extreme constant across sites
- [1170](1170-an-outage-is-dated-from-the-missing-keep-alive.md) An outage is dated from the missing keep-alive
- [1171](1171-a-stuck-site-that-scans-for-others.md) A stuck site that scans for others
- [1172](1172-columns-that-share-no-row.md) Columns that share no row
- [1173](1173-extreme-constants-as-coefficients.md) Extreme constants across sites become coefficients
- [1174](1174-one-site-could-crowd-a-partner.md) One site could keep the others from a partner
- [1175](1175-served-ranges-outlive-a-version.md) Served ranges outlive a version *(superseded in part by [5700](5700-a-partner-stores-a-range-for-each-lender.md))*
- [1176](1176-why-close-calls-stay-unpriced.md) Why the copies after a close call stay unpriced
- [1177](1177-leads-across-sites.md) The leads across sites that nobody had run *(record)*
- [1178](1178-a-partners-weight-beside-the-label.md) A partner's weight beside the lenders' label
- [1241](1241-a-moved-weight-met-a-tiny-column.md) A moved weight met a tiny column
- [1242](1242-no-pause-at-the-deadline.md) No pause at an outage's deadline
- [2105](2105-E5-joined-rows-lie-by-chance.md) E5: where a joined value lay changed with a restart
- [2108](2108-E8-a-masked-product-rounds-equal-cells-alike.md) E8: A masked product rounded equal cells alike
- [2155](2155-a-masked-sums-pivot-was-sized-too-small.md) A masked sum's pivot was sized too small
- [2461](2461-X4-masked-cells-and-new-rows.md) X4: a masked cell was not counted among the new rows
- [2510](2510-T10-a-flipped-key-fails-joins.md) T10: one flipped bit at a partner failed joins with KEY_MISMATCH
- [2604](2604-M4-masked-lines-say-any-script.md) M4: at a site with approvals, the log said that masked releases were made under "any script"
- [2840](2840-E15-residuals-across-a-partner-are-refused.md) E15: The residuals of a regression across a partner can be refused
- [3002](3002-X4-masked-cells-in-every-part.md) X4: a masked cell was counted only in all, and in the last batch
- [3406](3406-G23-a-damaged-record-of-ranges-was-not-named.md) G23: a partner's damaged record of ranges was believed, or not named *(record)*
- [3705](3705-E13-E14-two-needless-refusals.md) E13, E14: two needless refusals, and a slow fill
- [5700](5700-a-partner-stores-a-range-for-each-lender.md) A partner stores a range for each lender
- [5701](5701-the-gate-counts-people.md) The gate counts people
- [5702](5702-linking-and-private-matching.md) The link's protocol, and private matching
- [5703](5703-U9-U10-U11-E13-columns-with-gaps.md) U9, U10, U11, E13: a partner's columns with gaps
- [5720](5720-a-check-of-linking-and-the-joined-logit.md) A check of linking and the joined logit, by someone who wrote neither *(record)*
- [5800](5800-the-joined-sum.md) The joined sum, as it was built
- [5801](5801-one-fit-for-all-runs.md) One fit for all of a script's runs
- [6700](6700-J1-J2-a-lenders-terms-and-filled-cells.md) A lender's terms bind its range, and filled cells hide nobody
- [6701](6701-validating-a-joined-score.md) Validating a joined score by waves, and not by a histogram
- [6702](6702-J3-counting-a-cohorts-large-values.md) Counting a cohort's large values in secret, and why a joined logit is still refused *(superseded by [7500](7500-J3-J6-a-graded-count-in-each-pass.md))*
- [6703](6703-real-keys-and-faults-for-joined-fits.md) Real keys in the generator, and joined fits under the promise checker
- [6720](6720-a-second-look-at-the-waves.md) A second look at the waves *(record)*
- [7101](7101-a-link-follows-a-book-that-rolls.md) A link follows a book that rolls
- [7500](7500-J3-J6-a-graded-count-in-each-pass.md) A graded secret count in each pass (J3, J6)
- [7501](7501-weights-and-a-hessian-by-one-multiplication.md) Weights and a Hessian, by one shared multiplication
- [7502](7502-the-first-timing-of-a-joined-fit.md) The first timing of a joined fit, which misses its targets *(record)*
- [8400](8400-J7-J8-two-suspected-leaks-of-joins.md) Two suspected leaks of joins are real (J7, J8) *(record)*
- [8401](8401-where-a-joined-fit-waited.md) Where a joined fit waited
- [8805](8805-noise-on-a-hessians-diagonal.md) The noise on a joined Hessian's diagonal
- [8940](8940-a-joined-fit-errs-along-its-weak-axes.md) A joined fit errs along its weak axes
- [8970](8970-a-joined-fit-can-be-returned-wrong.md) A joined fit can be returned wrong in its ninth digit *(record)*
- [9112](9112-LK10-a-lenders-terms-stopped-at-the-partner.md) LK10: a lender's threshold and scripts did not bind its rows at the partner
- [9114](9114-ER2-a-partner-answered-with-an-erased-borrower.md) ER2: a partner that restarted answered with an erased borrower
- [9116](9116-ER4-a-disk-hid-an-erasure-from-the-partner.md) ER4: a slow, lost or old disk hid an erasure from the partner
- [9117](9117-ER5-a-partners-erasure-left-a-range-alone.md) ER5: a partner's erasure left the person in a range
- [9118](9118-ER6-an-erased-hash-stayed-in-the-tags.md) ER6: an erased person's hash stayed in the tags
- [9121](9121-ER11-a-range-of-fifty-refused-an-erasure.md) ER11: a range of exactly 50 people refused an erasure
- [9122](9122-RO1-a-job-lacked-a-lenders-range.md) RO1: a job completed without a lender's rows
- [9123](9123-RO2-a-join-pinned-an-older-version.md) RO2: a join pinned an older version than a plain job
- [9126](9126-RO9-a-restored-ledger-left-a-range-out.md) RO9: after a restore, a job lacked a forgotten lender's range
- [9128](9128-LK14-old-terms-readmitted-an-analyst.md) LK14: a partner's old `mark_dir` readmitted an analyst
- [9129](9129-LK15-a-removed-lenders-range-was-read-again.md) LK15: a removed lender's range was read again
- [9131](9131-LK17-opting-in-again-opened-a-closed-range.md) LK17: opting in again opened a closed range
- [9132](9132-LK18-another-datasets-erasure-opened-a-range.md) LK18: an erasure in another dataset opened a closed range
- [9133](9133-ST19-another-datasets-erasure-ended-a-join.md) ST19: an erasure in another dataset ended the joins on a waiting view
- [9134](9134-LK19-erasing-after-going-back-gave-the-row.md) LK19: going back and then erasing gave the erased row
- [9135](9135-ER12-a-withdrawal-before-the-upgrade-kept-the-range.md) ER12: a withdrawal before the upgrade left the range at the partner
- [9504](9504-WA4-folds-that-a-name-did-not-tell.md) WA4: a kept product had other folds than its name said
- [9505](9505-WA10-a-linked-rows-fold-follows-its-borrower.md) WA10: loans changed folds when others left
- [9506](9506-LK11-a-withdrawn-lender-stops-exchanging.md) LK11: withdrawing an opt-in did not end a running job
- [9508](9508-J11-a-hessians-noise-is-stated.md) J11: a joined fit's standard errors were returned wrong
- [9509](9509-J12-two-descents-agree-by-chance.md) J12: two descents agreed by chance
- [9510](9510-a-joined-fit-knows-its-noise.md) A joined fit knows its noise
- [9516](9516-HA21-a-joined-job-starts-again.md) HA21: a joined job failed on a lost version, where others start again

## Reading an owner's files (`import`)

- [0029](0029-importing-files.md) Importing files larger than memory
- [0250](0250-schemas-that-leak-no-level.md) Schemas that leak no rare level
- [0521](0521-odd-cells-do-not-make-a-column-text.md) Odd cells do not make a column text (W1)
- [0540](0540-levels-that-differ-by-a-space.md) Levels that differ by a space (W20)
- [0609](0609-skip-holds-without-a-list-of-columns.md) `skip` holds without a list of columns (S9)
- [0628](0628-mean-keys-beyond-a-double.md) Mean keys beyond a double
- [0801](0801-a-skip-that-was-not-read.md) A list under `skip` that was not read
- [1130](1130-parquet-names-and-dates.md) Three ways in which a Parquet file was misread
- [1133](1133-cells-whose-type-was-guessed.md) Cells whose type a reader had guessed
- [1231](1231-parquet-strings-as-bytes.md) Parquet strings that are stored as bytes
- [1323](1323-two-parquet-types.md) Two Parquet types that were misread
- [1327](1327-levels-that-were-lost-in-silence.md) Levels that were lost in silence
- [1410](1410-a-sites-own-format.md) A site's own format, found once and never guessed
- [1411](1411-lines-files-and-names.md) Which files are data, which lines are rows, and which cells are names
- [1412](1412-copies-backups-and-odd-first-rows.md) Copies, backups and odd first rows
- [1531](1531-subtotals-without-labels.md) Subtotals without labels, and `==` on a whole table *(superseded by [5100](5100-L16-I4-the-owner-states-the-rows.md))*
- [1532](1532-a-site-announces-its-currencies.md) A site announces its currencies *(superseded in part by [5200](5200-K2-a-site-states-its-currency.md))*
- [1746](1746-subtotals-and-chance.md) Subtotals in part of a file, and sums that are chance *(superseded by [5100](5100-L16-I4-the-owner-states-the-rows.md))*
- [1747](1747-importing-on-all-the-cores.md) Importing on all the cores
- [1861](1861-what-cannot-be-told-apart.md) Four cases that look like honest ones
- [2301](2301-I1-two-currencies-are-added.md) I1: two currencies were added if a header differed in case
- [2302](2302-I2-missing-marks-are-ignored-in-parquet.md) I2: marks for missing cells were ignored in Parquet
- [2303](2303-I3-a-repeated-append-doubles-a-month.md) I3: running an append twice added a month twice *(superseded by [5101](5101-I40-I7-an-append-needs-a-stored-key.md))*
- [2304](2304-I4-a-copy-among-the-parts-counts-twice.md) I4: a copy among the parts was counted twice *(superseded by [5100](5100-L16-I4-the-owner-states-the-rows.md))*
- [2305](2305-I5-summary-lines-become-loans.md) I5: summary lines became loans, and a loan was dropped as a total *(superseded in part by [5100](5100-L16-I4-the-owner-states-the-rows.md))*
- [2306](2306-I6-thousands-are-taken-for-decimals.md) I6: `12.500` was read as 12.5
- [2307](2307-I7-durations-are-raw-ticks.md) I7: durations were read as raw ticks
- [2308](2308-I8-damaged-files-are-served.md) I8: damaged Parquet and gzip files were served
- [2309](2309-I9-the-level-nat-is-missing.md) I9: the level `NAT` became a missing cell
- [2310](2310-I10-utf-8-is-read-as-windows-1252.md) I10: a month in UTF-8 was read as Windows-1252
- [2311](2311-I11-an-export-beside-the-sites-is-left-out.md) I11: an export beside the sites' folders was left out
- [2312](2312-I12-row-names-shift-the-columns.md) I12: R's row names shifted every column
- [2313](2313-I13-empty-lines-are-rows.md) I13: empty lines were rows in a file of one column
- [2314](2314-I14-part-10-comes-before-part-2.md) I14: `part-10` was read before `part-2`
- [2315](2315-I15-a-repeated-append-after-a-correction.md) I15: an append that was repeated after a correction or an erasure doubled its rows *(superseded by [5101](5101-I40-I7-an-append-needs-a-stored-key.md))*
- [2316](2316-I16-an-interrupted-append-reads-half-a-file.md) I16: an interrupted append read a file that was being exported again
- [2350](2350-round-trips-of-drawn-tables.md) Round trips of drawn tables
- [2351](2351-L16-a-subtotal-that-chance-explains.md) L16: a subtotal of a few round amounts is imported as a loan *(superseded by [5100](5100-L16-I4-the-owner-states-the-rows.md))*
- [2511](2511-T11-too-many-columns-are-refused-slowly.md) T11: a file of 200,000 columns was not refused within 75 s
- [2702](2702-K2-plain-numbers-in-two-currencies.md) K2: plain numbers in different currencies are added *(superseded by [5200](5200-K2-a-site-states-its-currency.md))*
- [2716](2716-K16-headings-and-other-silent-imports.md) K16: headings, keyed subtotals, months and `NA` were imported in silence
- [2728](2728-K28-a-repeated-append-could-only-fail.md) K28: a repeated append without keys could only fail *(superseded by [5101](5101-I40-I7-an-append-needs-a-stored-key.md))*
- [2747](2747-K47-honest-files-that-are-refused.md) K47: some honest files are refused
- [2801](2801-seven-finds-against-the-import-and-the-library.md) Seven finds against the fixes of the import and the library
- [2814](2814-I19-r-row-names-were-refused-without-their-setting.md) I19: R's row names were refused without naming their setting
- [2835](2835-I41-twins-hid-a-cumulative-export.md) I41: Twins hid a cumulative export *(superseded by [5101](5101-I40-I7-an-append-needs-a-stored-key.md))*
- [3100](3100-I5-an-average-among-names.md) I5: a line `Average` among names became a loan
- [3101](3101-I4-I7-K2-K16-what-no-file-shows.md) I4, I7, K2 and K16: four misreads that no file shows *(superseded in part by [5100](5100-L16-I4-the-owner-states-the-rows.md))*
- [3109](3109-I17-sound-months-with-durations-were-refused.md) I17: sound months with a column of durations were refused
- [3110](3110-I18-sparks-intervals-were-microseconds.md) I18: Spark's intervals were served in microseconds
- [4001](4001-I40-a-cumulative-append-counted-rows-twice.md) I40: A cumulative append without keys counted rows twice *(superseded by [5101](5101-I40-I7-an-append-needs-a-stored-key.md))*
- [5100](5100-L16-I4-the-owner-states-the-rows.md) L16, I4: The owner states the rows
- [5101](5101-I40-I7-an-append-needs-a-stored-key.md) I40, I7: An append needs a key, and a key is a stored column
- [5102](5102-V2-manifests-are-read.md) V2: Manifests are read
- [5200](5200-K2-a-site-states-its-currency.md) K2: a site states its currency
- [5201](5201-K16-a-kind-that-only-the-owner-knows.md) K16: a kind that only the owner knows
- [5203](5203-what-a-parquet-file-records.md) V1, V3, V4: what a Parquet file records, and DuckDB passes over
- [5220](5220-a-second-look-at-totals-and-currencies.md) A second look at control totals and currencies *(record)*
- [6100](6100-stored-amounts-keep-their-first-currency.md) Stored amounts keep their first currency
- [9502](9502-WA5-borrowers-in-narrow-floats.md) WA5: borrowers in 32-bit floats met strangers' rows
- [9503](9503-WA6-a-number-is-one-borrower.md) WA6: borrowers such as 3.10004109E8 matched nobody
- [9513](9513-WA18-the-year-one.md) WA18: R's date 0001-01-01 was served as 2001-01-01
- [9601](9601-HA13-a-zone-with-a-single-digit.md) HA13: A sound Parquet file with the zone GMT+8:00 was called damaged
- [9603](9603-WA19-serial-dates-with-a-placeholder.md) WA19: One placeholder made serial dates numbers

## A site's store and its versions (`store`)

- [0020](0020-kept-values.md) Kept values are pages that may be missing
- [0028](0028-a-store-that-can-be-lost.md) A site's store can be lost at any time *(superseded in part by [1420](1420-the-archive-holds-tables.md))*
- [0075](0075-more-data-than-memory.md) More data than memory
- [0168](0168-past-the-page-cache.md) Past the page cache
- [0507](0507-a-rebuild-gives-what-was-published.md) A rebuild gives what was published, or stops (L7)
- [0512](0512-a-first-start-that-was-used-is-kept.md) A first start that was used is kept (L12)
- [0513](0513-a-publication-passes-over-no-data.md) A publication passes over no data (L13)
- [0574](0574-a-catalog-has-a-limit.md) A site's catalog has a limit
- [0576](0576-a-disk-that-stops-answering.md) A disk that stops answering
- [0627](0627-a-failed-publication-counts-for-nothing.md) A failed publication counts for nothing (P7)
- [0730](0730-what-the-store-and-the-command-delete.md) What the store and the command delete, truncate or replace
- [0924](0924-one-limit-for-read-ahead.md) H16: one limit for all read-ahead
- [0941](0941-mean-keys-of-older-tables.md) Mean keys of older tables
- [1150](1150-a-page-that-the-disk-cannot-read.md) A page that the disk cannot read
- [1321](1321-a-damaged-list-of-versions.md) A flipped bit in a site's list of versions
- [1325](1325-a-store-made-without-the-log.md) A replaced site went back to its first data
- [1326](1326-a-rebuild-by-the-earlier-rules.md) A rebuild by the earlier release's rules
- [1328](1328-folders-that-lost-their-files.md) Folders that lost their files passed for a confirmation
- [1329](1329-a-failed-publication-that-took-effect.md) A publication that failed took effect at the next start
- [1420](1420-the-archive-holds-tables.md) The archive holds tables, not source files
- [1421](1421-one-migration-of-the-store.md) One migration for stores of formats 1 to 3
- [1422](1422-rows-that-a-publication-drops.md) A publication counts its rows
- [1423](1423-what-a-publication-believes.md) A publication checks what it believes
- [1533](1533-a-seal-on-retired-fingerprints.md) A checksum for the fingerprints of a retired table
- [1715](1715-compressed-columns.md) Compressed columns
- [1716](1716-blocks-that-stay-in-rows.md) Blocks that stay in rows
- [1717](1717-columns-on-demand.md) Columns on demand
- [1730](1730-segments-cut-by-position.md) A table is a list of segments, cut by position
- [1836](1836-ways-to-lose-rows-among-segments.md) Ways to lose rows among segments
- [2002](2002-G2-an-old-mark-disk-drops-publications.md) G2: a site with an old mark disk forgot confirmed publications, and deleted their last copy
- [2013](2013-G13-a-site-begun-anew-serves-its-old-export.md) G13: a site that began anew served an export with half its rows
- [2015](2015-G15-a-lost-list-drops-the-format.md) G15: with its list of versions lost, a running site imported without the dataset's format
- [2061](2061-G2-five-finds-in-the-fix.md) G2: five finds in the fixes of G2 and I3
- [2064](2064-G2-an-old-mark-disk-at-the-upgrade.md) G2: at its first start after the upgrade, a site with an old or lost mark disk deleted a confirmed append
- [2411](2411-X11-repeats-defeat-an-erasure.md) X11: repeats kept an erased borrower on the disks, and in answers
- [2462](2462-an-upgrade-invents-a-small-batch.md) An upgrade invented a small batch, and the site denied every sum
- [2507](2507-T7-a-site-stays-down-and-names-no-file.md) T7: a site stayed down, and its error named no file
- [2508](2508-T8-an-append-exhausts-the-heap.md) T8: an append to a very wide table exhausted the site's heap
- [2608](2608-M8-an-old-job-cannot-be-repeated-after-a-publication.md) M8: A job that ran before 0.2.0 could not be repeated after the next publication
- [2708](2708-K8-a-restart-reads-every-block.md) K8: a restarted site read every block before it served
- [2717](2717-K17-rows-and-columns-vanish-unasked.md) K17: a publication dropped rows and columns without its owner's word
- [2723](2723-K23-a-job-on-a-full-disk-cannot-be-repeated.md) K23: a job that began on a full disk could not be repeated
- [2727](2727-K27-both-copies-of-a-segment-are-lost.md) K27: a site does not start once both copies of a segment are lost
- [2822](2822-T50-a-flipped-seal-kept-a-site-down.md) T50: A flipped bit in one seal kept a site down
- [3306](3306-T32-an-old-mark-disk-ended-all-repeats.md) T32: After an old or empty mark disk, no job on a kept version could be repeated
- [3905](3905-T37-a-hung-archive-kept-an-upgraded-site-down.md) T37: A hung archive kept an upgraded site down
- [3906](3906-T38-a-flipped-digit-in-the-served-ranges.md) T38: A flipped digit in the served ranges refused every masked product
- [7000](7000-rolling-books.md) A version serves once it has cover, and each view has its own
- [8100](8100-a-version-serves-some-cuts.md) A version serves some of a view's cuts
- [9100](9100-an-erasure-is-a-count-in-the-name.md) An erasure is a count in the version's name
- [9102](9102-a-table-records-what-answers-beside-it.md) A table records what may answer beside it
- [9103](9103-the-rows-decide-how-a-flag-is-spelt.md) The rows decide how a flag is spelt
- [9110](9110-LK8-a-respelt-flag-counted-as-changed-rows.md) LK8: a respelt flag counted as changed rows
- [9111](9111-LK9-an-erasure-forgot-other-datasets.md) LK9: an erasure made the site forget every other dataset's history
- [9115](9115-ER3-an-old-mark-disk-undid-an-erasure.md) ER3: an old `mark_dir` undid an erasure
- [9119](9119-ER7-an-erasure-succeeded-though-a-deletion-failed.md) ER7: `--erase` succeeded though a deletion failed
- [9120](9120-ER10-a-partners-old-state-disk-kept-a-person.md) ER10: a partner's old `state_dir` kept an erased person
- [9124](9124-RO4-a-view-answered-from-a-withdrawn-export.md) RO4: a view went on answering from a withdrawn export
- [9125](9125-RO7-two-dates-were-later-than-their-rows.md) RO7: two kinds of date were later than their rows
- [9127](9127-ST8-a-waiting-views-job-could-not-be-repeated.md) ST8: a job on a waiting view could not be repeated after one publication
- [9136](9136-LK30-going-back-beyond-an-erasure.md) LK30: going back beyond an erasure can give the erased row
- [9137](9137-LK31-withdrawn-loans-counted-as-never-served.md) LK31: the loans of a withdrawn export counted as never served
- [9200](9200-a-site-says-that-it-has-newer-rows.md) A site says that it has newer rows
- [9404](9404-RO10-old-disks-undo-a-fill.md) RO10: Old disks undid a published fill in silence
- [9511](9511-ER9-two-datasets-of-a-book-share-a-column.md) ER9: a column that two datasets share blocked an erasure
- [9512](9512-LO1-the-folder-of-tables-was-not-synced.md) LO1: a confirmed publication was not durable on the state disk

## Spark workers (`workers`)

- [0112](0112-a-lap-in-shards.md) A lap in shards
- [0113](0113-a-workers-disk.md) A worker's disk is a cache
- [0114](0114-a-preference-is-not-a-place.md) To Spark, a location is only a preference
- [0115](0115-eight-workers-are-not-eight-times-one.md) Eight workers are not eight times one
- [0116](0116-a-workers-health.md) What a worker tells its operator
- [0167](0167-shards-that-end-together.md) Shards that end together
- [0169](0169-a-warm-up-that-never-ends.md) A warm-up that never ends
- [0170](0170-the-checker-on-separate-machines.md) The checker on separate machines *(record)*
- [0171](0171-workers-timed-with-the-copy.md) Workers, timed with the copy *(record)*
- [0242](0242-predicted-loops-at-scale.md) Predicted loops at scale, and a stall
- [1900](1900-do-sixteen-workers-scale.md) Do sixteen workers scale? *(record)*
- [2607](2607-M7-kept-versions-fill-the-workers.md) M7: Kept versions filled the workers, and deleted blocks stayed there
- [9500](9500-WA15-a-worker-marks-gaps-for-itself.md) WA15: a site with workers dropped the columns that have gaps
- [9507](9507-ER8-a-worker-keeps-rows-on-a-lease.md) ER8: an erased row stayed on the workers while the master was down

## Jobs, links and the API (`jobs`)

- [0033](0033-two-links-to-each-site.md) Two links to each site, with wide windows
- [0034](0034-send-what-repeats-once.md) What an iteration repeats is sent once
- [0035](0035-who-is-unreachable.md) When a site counts as unreachable
- [0036](0036-what-a-retry-must-not-cost.md) Retries, leases and stale announcements
- [0043](0043-limits-at-the-api.md) Limits at the API
- [0108](0108-one-account-for-the-heap.md) One account for the heap
- [0109](0109-checkpoints.md) Long chains are replayed in stages
- [0143](0143-a-turn-for-everyone.md) A turn for everyone
- [0230](0230-a-job-outlives-its-leader.md) A job outlives its leader *(superseded in part by [7601](7601-an-outage-costs-its-own-length.md))*
- [0231](0231-limits-at-admission.md) What is certain to pass a limit is refused at admission
- [0571](0571-names-are-charged-like-cells.md) Names are charged like cells
- [0578](0578-a-pinned-version-is-claimed.md) A running job claims its version
- [0579](0579-only-observed-silence-counts.md) Only silence that somebody listened to counts
- [0580](0580-restarts-use-up-no-replays.md) Restarts use up no replays
- [0581](0581-leaders-that-a-job-did-not-kill.md) Leaders that a job did not kill
- [0582](0582-short-jobs-on-overloaded-cores.md) Short jobs on overloaded cores
- [0587](0587-replies-that-are-not-read.md) H17: replies that were read slowly, or never, filled a coordinator's heap
- [0588](0588-one-analyst-held-the-jobs-memory.md) H18: one analyst's long jobs held all the memory for jobs
- [0589](0589-planning-could-not-be-stopped.md) H19: planning went on after its limit, and its memory was charged to nobody
- [0590](0590-a-job-waits-for-its-thread.md) A job waits for its thread
- [0591](0591-a-leader-gets-past-a-forgotten-fence.md) A leader gets past a forgotten fence
- [0594](0594-a-reply-that-stops-halfway.md) A reply that stops halfway (H24)
- [0623](0623-a-submission-waits-for-its-planning.md) A submission waits for its planning
- [0625](0625-limits-of-the-decoder.md) P5: an unlisted limit of 32 datasets gave INTERNAL
- [0790](0790-a-leader-that-steps-down-freed-versions.md) A leader that stepped down freed its jobs' versions
- [0821](0821-an-older-catalog-crosses-once.md) An older catalog crosses a link once
- [0822](0822-a-newcomer-that-was-awaited-for-long.md) A newcomer that was awaited for long
- [0833](0833-the-command-waits-for-planning.md) The command waits for its script's planning
- [0930](0930-what-a-job-held-uncharged.md) H18, again: one analyst's running jobs filled the heap with what was charged to nobody
- [0970](0970-a-new-attempt-starts-with-an-empty-account.md) A new attempt starts with an empty account
- [0971](0971-a-new-attempt-ends-the-last.md) A new attempt ends the last one at a site
- [0972](0972-tries-of-a-job-that-kills-leaders.md) The tries of a job that kills leaders
- [1050](1050-a-clock-that-outran-its-jobs.md) A simulated clock that outran its jobs
- [1112](1112-an-overdraft-that-was-not-needed.md) H18: an overdraft that the heap did not need *(superseded by [1701](1701-suspending-jobs.md))*
- [1113](1113-what-the-rewrites-remember.md) H1: what a running job's rewrites remember was charged to nobody
- [1201](1201-a-refusal-that-no-repeat-was-given.md) A refusal that no repeat was given (P3, H19)
- [1211](1211-a-job-that-gave-way-for-ever.md) H18: a job that gave way again and again
- [1270](1270-a-leader-paused-by-its-collector.md) A leader paused by its collector
- [1330](1330-jobs-that-wait-for-a-site-lend-their-places.md) Jobs that wait for a site lend their places *(superseded by [1701](1701-suspending-jobs.md))*
- [1359](1359-a-version-given-up-before-the-result.md) H27: a version that is given up before the result is stored
- [1432](1432-an-attempt-is-closed-after-its-end-is-stored.md) H27: an attempt is closed at the sites after its end is stored
- [1434](1434-unknown-too-early.md) A job was called unknown too early
- [1535](1535-a-job-names-its-sites.md) A job names its sites
- [1596](1596-planning-a-step-and-the-links-threads.md) Planning a step, and the links' threads
- [1612](1612-small-costs-at-the-centre.md) Small costs at the centre
- [1613](1613-as-many-jobs-as-cores.md) As many jobs compute as there are cores
- [1701](1701-suspending-jobs.md) Suspending jobs, in place of an overdraft and lent places
- [1807](1807-the-collector-and-the-descents.md) The collector, and the descents at the centre
- [2215](2215-C15-polling-never-leaves-a-silent-leader.md) C15: A client that polled with a short timeout never left a silent leader
- [2502](2502-T2-a-link-that-drops-large-packets-hangs-jobs.md) T2: A link that drops large packets hangs jobs, with every health check green
- [2503](2503-T3-a-computed-name-needs-every-site.md) T3: A script that computes a dataset's name needs every site
- [2512](2512-T12-loops-that-update-x-filled-the-heap.md) T12: Short loops that update X filled the coordinator's heap
- [2513](2513-T13-many-waiting-jobs-fail-late.md) T13: Of thousands of jobs that wait for a lost site, many fail late
- [2514](2514-T14-a-restart-stranded-requests.md) T14: A request that arrived as a coordinator restarted itself got no answer
- [2515](2515-T15-the-heaps-limit-is-called-instability.md) T15: the heap's limit was called instability
- [2516](2516-T16-an-old-policy-comes-back-from-the-ledger.md) T16: a site's old policy came back from the ledger, and refused a job
- [2517](2517-T17-a-later-lender-fails-a-resumed-job.md) T17: a resumed job was denied once a second lender had published its dataset
- [2518](2518-T18-waiting-jobs-keep-their-room.md) T18: Jobs that wait for a lost site keep their room at the others
- [2526](2526-T26-kept-recipes-fill-a-guarded-sites-heap.md) T26: Loops that carry a vector filled the heap of every site that needs approvals
- [2601](2601-M1-a-cancel-hit-another-job.md) M1: An operator's Cancel ended another analyst's job
- [2605](2605-M5-a-repeat-fails-though-its-versions-are-kept.md) M5: a repeat failed though every site kept its version
- [2609](2609-M9-an-upgrade-refuses-a-request-sent-again.md) M9: After an upgrade, a call of the library that was sent again got 409
- [2739](2739-K39-a-restarted-leader-with-a-wrong-clock.md) K39: A coordinator that restarts in an outage, with a wrong clock, fails jobs early or late
- [2740](2740-K40-suspended-jobs-fail-late-on-a-broken-link.md) K40: Jobs that wait on a broken link between two sites fail late if all are suspended
- [2741](2741-K41-a-carried-vector-under-dying-leaders.md) K41: A loop that carries a vector gets nowhere while leaders keep dying
- [2742](2742-K42-a-low-priority-waits-for-ever.md) K42: A job of low priority can wait for ever
- [2746](2746-K46-a-suspended-job-loses-its-versions.md) K46: A job that is suspended while a new leader pins it again loses its versions
- [2750](2750-H1-a-job-that-crashes-its-leaders.md) H1: A job that crashes its leader is tried over 20 times
- [2802](2802-a-check-too-heavy-to-send-ended-the-job.md) A check that was too heavy to send ended the job
- [2806](2806-H12-short-jobs-in-an-outage.md) H12: Short jobs outlasted another site's outage
- [2823](2823-M21-repeats-of-a-cancelled-job.md) M21: Repeats of a cancelled job
- [3300](3300-T12-a-full-heap-failed-the-job-that-met-it.md) T12: A full heap failed whichever job met it
- [3301](3301-T28-a-request-id-returned-a-looser-job.md) T28: A request id returned a job with a looser tolerance
- [3302](3302-T29-a-full-queue-of-tables-was-too-large.md) T29: A table was too large because 4,096 others waited
- [3304](3304-T31-slow-scripts-held-up-the-survey.md) T31: Slow scripts held up the handling of an outage
- [3307](3307-T33-a-repeat-waited-for-a-site-that-it-did-not-need.md) T33: A queued repeat waited for a site that it did not need
- [3901](3901-T35-the-blame-for-a-full-heap-was-not-saved.md) T35: The blame for a full heap was not saved
- [3904](3904-T36-a-job-that-waited-under-a-new-leader-lost-its-version.md) T36: A job that waited under a new leader lost its version
- [3908](3908-T39-a-fence-that-was-no-text-was-not-named.md) T39: A fence that was no text was not named
- [4251](4251-T51-a-median-filled-the-heap.md) T51: The range of a median filled the heap
- [5302](5302-U13-and-three-limits.md) U13, and three known issues that were limits
- [6001](6001-the-cost-of-one-round-trip.md) The cost of one round trip
- [6801](6801-every-answer-is-charged.md) Every answer is charged before it is asked for *(superseded in part by [7701](7701-answers-are-added-as-they-arrive.md))*
- [6802](6802-a-slow-sites-jobs-give-way.md) A slow site's jobs give way
- [7600](7600-the-catalog-shows-what-the-ledger-has.md) The catalog shows what the ledger has
- [7601](7601-an-outage-costs-its-own-length.md) An outage costs its own length
- [7602](7602-a-step-that-is-asked-again.md) A step that is asked again
- [7700](7700-followers-relay.md) Followers relay to the leader
- [7701](7701-answers-are-added-as-they-arrive.md) Answers are added as they arrive
- [7702](7702-short-jobs-go-first.md) Short jobs go first
- [7801](7801-progress-that-is-known.md) Progress only where it is known
- [8500](8500-where-a-mean-waits.md) Where a submission and a mean wait
- [8501](8501-a-busy-leader-of-100-sites.md) A busy leader of 100 sites
- [8950](8950-a-step-whose-lease-the-site-ends.md) A step whose lease the site ends
- [8951](8951-the-residuals-39-round-trips.md) The residual's 39 round trips
- [9101](9101-one-check-of-what-an-answer-rests-on.md) One check of what an answer rests on
- [9113](9113-ER1-a-job-completed-on-erased-rows.md) ER1: a job completed with erased rows
- [9130](9130-HA23-a-long-wait-failed-as-the-partner-returned.md) HA23: a long wait failed as the partner returned
- [9501](9501-WA13-a-shared-sum-is-never-reset.md) WA13: a failed merge emptied a sum that other jobs shared
- [9517](9517-HA22-a-long-wait-and-the-wall-clock.md) HA22: a long wait did not end after the leader's clock was set back
- [9600](9600-HA6-a-fault-ended-the-dispatchers-reviews.md) HA6: One fault ended the dispatcher's reviews for the term
- [9606](9606-a-job-accepted-as-its-leader-dies.md) A job that was accepted as its leader died failed late

## The ledger and its replicas (`ledger`)

- [0039](0039-a-disk-that-went-back.md) A coordinator whose disk went back in time
- [0040](0040-what-ratis-needed.md) Ratis keeps the log and the elections, but not the wire
- [0041](0041-what-the-ledger-keeps.md) What the ledger keeps, and whom to believe *(superseded in part by [1545](1545-the-ledger-in-a-database.md))*
- [0074](0074-a-disk-that-was-once-full.md) A disk that was once full
- [0106](0106-rot-under-a-running-site.md) No result rests on a block that has rotted *(superseded by [0191](0191-check-every-read.md))*
- [0107](0107-witnesses-and-mending.md) A machine that is restored whole, and a result that rots
- [0144](0144-rot-that-a-start-finds.md) Rot that a start finds *(superseded by [0191](0191-check-every-read.md))*
- [0191](0191-check-every-read.md) Check every read, and nothing afterwards
- [0232](0232-protocol-versions-and-silent-faults.md) Three faults that passed in silence
- [0501](0501-entries-under-a-snapshot.md) L1: entries that never committed survived under a snapshot
- [0502](0502-jobs-age-by-the-ledgers-clock.md) Jobs age by the ledger's own clock
- [0503](0503-each-analyst-has-a-share-of-the-ledger.md) Each analyst has a share of the ledger
- [0504](0504-sound-ledgers-set-aside.md) L4: a passing failure to write set sound ledgers aside
- [0505](0505-a-gap-in-the-ledger.md) L5: a coordinator with a gap in its ledger voted, and hung all once elected
- [0506](0506-one-byte-at-a-lone-coordinator.md) L6: a lone coordinator turned one damaged byte into the loss of sound results
- [0511](0511-catching-up-under-load.md) L11: a follower never caught up under load, and broken transfers filled its disk
- [0514](0514-the-logs-folder-is-synced.md) L14: the log's folder was not synced before an acknowledgement
- [0575](0575-a-new-site-holds-nothing-until-it-speaks.md) A new site holds nothing until it speaks
- [0577](0577-a-candidate-that-never-asks-again.md) H7: a coordinator that failed to store its vote never stood again
- [0592](0592-a-ledger-keeps-its-coordinators.md) H22: going from one coordinator to three hung, with no error
- [0595](0595-a-torn-tail-with-a-hole.md) A torn tail with a hole in it
- [0700](0700-what-the-ledger-deletes.md) Where the ledger deletes, truncates or replaces a file
- [0701](0701-damage-spread-by-snapshots.md) A snapshot spread the leader's damage
- [0810](0810-what-a-salvage-left-out.md) A salvage left out results that were whole
- [0811](0811-a-ledger-from-another-history.md) A ledger from another history could be taken back
- [0920](0920-a-snapshot-reads-its-packs-back.md) A snapshot reads its packs back *(superseded by [1545](1545-the-ledger-in-a-database.md))*
- [0921](0921-a-lone-coordinator-keeps-spares.md) L6: a lone coordinator keeps a spare of its log and its image *(superseded by [1700](1700-a-lone-coordinators-second-copy.md))*
- [0922](0922-coordinators-compare-their-jobs.md) L1: coordinators compare their jobs
- [0960](0960-only-a-voter-outvotes.md) Only a coordinator that can vote helps to outvote another
- [1031](1031-a-stopping-leader-kept-its-heartbeat.md) A leader that was stopping kept up its heartbeats
- [1110](1110-a-stalled-leader-falls-silent-at-once.md) H6: a stalled leader falls silent at once
- [1111](1111-ledgers-that-differ-share-their-results.md) L1: ledgers that differ give each other their results
- [1114](1114-leads-about-the-coordinator.md) Leads about the coordinator, and what came of them *(record)*
- [1210](1210-transfers-that-never-ended.md) L1: transfers that never ended, and restored jobs that set the ledgers apart again
- [1300](1300-an-unfinished-job-that-one-ledger-knows.md) L1: an unfinished job that only one ledger knows
- [1301](1301-a-job-that-no-ledger-has-in-full.md) L1: a job that no ledger has in full
- [1302](1302-what-the-comparison-cannot-reach.md) L1: what the comparison of ledgers cannot reach *(superseded in part by [1431](1431-jobs-kept-beside-a-replaced-ledger.md))*
- [1303](1303-no-job-displaces-another.md) L3: no job displaces another
- [1305](1305-a-failed-read-that-cut-the-log.md) A failed read that cut the log
- [1306](1306-a-request-that-could-not-be-read.md) A request that could not be read for a moment
- [1307](1307-a-start-without-the-state-disk.md) A lone coordinator that started without its disk
- [1308](1308-a-second-reading-of-the-ledgers-start.md) A second reading of the ledger's last fixes *(record)*
- [1320](1320-a-new-dataset-that-no-leader-knew.md) A new dataset of which no leader knew
- [1322](1322-the-anchor-of-an-unlisted-site.md) A site lost its anchor while it was not listed
- [1335](1335-a-site-that-had-joined-dropped-out-under-another-leader.md) A site that had joined dropped out under another leader *(superseded by [1430](1430-membership-is-an-entry-in-the-ledger.md))*
- [1430](1430-membership-is-an-entry-in-the-ledger.md) N2: membership is an entry in the ledger
- [1431](1431-jobs-kept-beside-a-replaced-ledger.md) L1: jobs are kept beside a ledger that is replaced
- [1433](1433-a-removal-made-before-the-upgrade.md) A removal that was made before the upgrade
- [1530](1530-no-ledger-for-two-kinds-of-leader.md) No ledger has two kinds of leader
- [1545](1545-the-ledger-in-a-database.md) The ledger's rows in SQLite, and its large results in files
- [1546](1546-migrating-ledgers-that-differ.md) Migrating ledgers that may differ, and restoring a backup
- [1547](1547-two-million-jobs.md) The ledger with two million jobs *(record)*
- [1655](1655-trying-to-lose-a-result.md) Trying to lose a result from the ledger's database
- [1700](1700-a-lone-coordinators-second-copy.md) A lone coordinator's second copy
- [1930](1930-a-database-that-vanishes.md) A database that vanishes
- [2001](2001-G1-a-restored-ledger-leaves-out-a-lender.md) G1: after a restore or accept-loss, jobs completed without a lender
- [2003](2003-G3-a-backup-without-acknowledged-results.md) G3: `backup` exited 0 without acknowledged results
- [2004](2004-G4-a-restored-machine-outvotes-results.md) G4: a restored machine outvoted completed jobs, and the sound coordinator stayed stuck
- [2005](2005-G5-an-edited-list-of-coordinators.md) G5: an edited list of coordinators was accepted once the log had been cut
- [2006](2006-G6-one-database-deletes-both-copies.md) G6: one damaged database made a lone coordinator deny jobs and delete both copies of their results
- [2007](2007-G7-salvage-drops-the-newest-results.md) G7: a salvage dropped the newest results
- [2008](2008-G8-a-sound-spare-is-overwritten.md) G8: a sound spare was overwritten with a damaged copy
- [2009](2009-G9-a-damaged-key-passes-restore.md) G9: a flipped bit in a backup passed `restore`, and later condemned all three ledgers
- [2010](2010-G10-one-copy-after-a-restore.md) G10: a restored or upgraded lone coordinator served with one copy of its large results
- [2011](2011-G11-one-retention-deletes-results.md) G11: one coordinator's lower retention deleted everybody's results
- [2012](2012-G12-old-settings-or-an-unconfirmed-dataset-leave-out-a-lender.md) G12: old settings, or a publication that was not confirmed, left a lender out of jobs
- [2014](2014-G14-a-coordinator-without-its-disks-begins-anew.md) G14: a coordinator without its disks began a new ledger
- [2016](2016-G16-a-list-without-most-jobs.md) G16: a flipped bit dropped most of an analyst's jobs from the list
- [2017](2017-G17-a-restored-job-reuses-its-stamps.md) G17: a restored job used its stamps again
- [2060](2060-N9-a-failed-checkpoint-counts-as-durable.md) N9: a checkpoint that failed was reported as durable
- [2062](2062-L1-what-spoiled-ledgers-cannot-give-back.md) L1: what ledgers that an earlier release spoiled cannot give back
- [2063](2063-G-leads-that-had-only-been-read.md) G: the leads that had been seen once, or only read *(record)*
- [2071](2071-one-restored-coordinator-keeps-its-mark-of-loss.md) A coordinator that alone was restored kept its mark of a lost history
- [2501](2501-T1-a-leader-without-sites-keeps-the-lead.md) T1: A leader that has lost its links to the sites keeps the lead
- [2505](2505-T5-a-bad-sector-stops-a-coordinator.md) T5: one unreadable sector, or one bit of a header, stopped a coordinator for good
- [2506](2506-T6-an-emptied-follower-is-never-refilled.md) T6: an emptied follower was never refilled by a leader with a damaged database
- [2509](2509-T9-no-start-without-the-log-after-a-busy-crash.md) T9: a lone coordinator that was killed while busy did not start without its log
- [2550](2550-a-restart-could-wait-for-ever.md) A restart within the process could wait for ever
- [2551](2551-passing-read-errors-end-a-site.md) Read errors that pass end a site's process
- [2705](2705-K5-a-lone-coordinator-has-one-disk.md) K5: a lone coordinator loses its results with its only disk
- [2826](2826-G30-a-late-consent-stayed-on-the-leader.md) G30: A late consent stayed on the leader
- [2830](2830-T60-a-consent-was-spent-before-the-start-it-was-meant-for.md) T60: A consent was spent before the start that it was meant for
- [3400](3400-G4-a-witness-that-is-down.md) G4: an old ledger passed while the sites that knew better were down
- [3401](3401-G19-consent-was-spent-without-a-loss.md) G19: after `accept-loss`, a job completed without a lender
- [3402](3402-G20-an-old-backup-stopped-sound-sites.md) G20: restoring a backup of 0.2.0 stopped sound sites
- [3403](3403-G21-the-wrong-ledger-had-the-later-term.md) G21: an empty or abandoned ledger displaced the real one
- [3600](3600-G21-late-consent-silence-and-the-clock.md) G21: late consent, silent sites and the clock
- [3601](3601-G25-refused-disks-displaced-newer-ones.md) G25: old disks that the sites had refused displaced the newer ones
- [3602](3602-G24-a-publication-between-two-upgrades.md) G24: a site that published between the coordinators' upgrade and its own served nothing
- [3603](3603-G4-why-no-small-rule-closes-it.md) G4: why no rule at the coordinator closes it *(superseded by [5300](5300-each-site-lists-a-datasets-holders.md))*
- [3903](3903-M12-a-retention-ended-up-to-a-minute-early.md) M12: A retention ended up to a minute early
- [4002](4002-G40-attempt-numbers-after-the-clock-wrapped.md) G40: Two restores gave one attempt number after the clock had wrapped
- [4253](4253-G41-a-backup-of-a-refused-ledger-exited-0.md) G41: `backup` exited 0 on a ledger that the sites had refused
- [5300](5300-each-site-lists-a-datasets-holders.md) Each site lists a dataset's holders
- [5301](5301-a-ledger-has-an-id.md) A ledger has an id
- [5320](5320-a-second-reading-of-holders-ids-and-pairs.md) A second reading of the holders' lists, the ledger's id, and the part rule's shortcuts *(record)*
- [5340](5340-four-holes-in-the-ledgers-id-and-the-holders-lists.md) Four holes in the ledger's id and the lists of holders
- [6200](6200-a-job-says-whom-it-leaves-out.md) A job says whom it leaves out
- [6800](6800-a-forgotten-holder-outlasts-its-last-witness.md) A forgotten holder outlasts the one site that remembers it
- [8502](8502-a-snapshot-with-memory.md) A leader that is put back with its memory
- [9515](9515-HA20-a-tight-disk-sent-no-snapshot.md) HA20: with 200 MiB free, a restarted coordinator never caught up
- [9602](9602-HA17-a-power-cut-in-a-change-of-id.md) HA17: A power cut in a change of the ledger's id left all three waiting

## Access, logs and operation (`operations`)

- [0030](0030-the-boundary-log.md) Two copies on disk before each release
- [0046](0046-builds-and-processes.md) Builds that never change, and no supervisor
- [0123](0123-a-page-that-follows-the-leader.md) A page that follows the leader
- [0290](0290-archiving-the-boundary-log.md) An archive that the site never depends on
- [0291](0291-one-line-for-fifteen-heartbeats.md) One line for fifteen heartbeats
- [0508](0508-a-rollback-outlives-every-restart.md) A rollback outlives every restart
- [0509](0509-log-files-replaced-under-a-site.md) The log's files are replaced under a running site
- [0510](0510-an-archive-is-made-once.md) An archive is made once
- [0538](0538-an-option-wins-over-the-environment.md) An option wins over the environment (W18)
- [0607](0607-strangers-at-a-port.md) S7: strangers could use up a port
- [0608](0608-state-is-private.md) S8: a node's state is private to its user
- [0610](0610-token-changes-are-kept.md) `token` keeps every change, and the file's owner (S10)
- [0611](0611-a-removed-site-that-served-on.md) A removed site that served on (S11)
- [0622](0622-nodes-that-were-called-sound.md) Nodes that served nothing, and were called sound (P2)
- [0720](0720-what-the-boundary-log-deletes.md) What the boundary log deletes, and why each is safe
- [0800](0800-older-segments-lost-under-a-site.md) Older segments that are lost under a running site
- [0923](0923-lost-segments-do-not-look-archived.md) L9: lost segments no longer look archived
- [0931](0931-a-cache-for-every-stranger.md) S7, again: strangers' connections took most of a heap
- [0961](0961-the-check-of-old-segments-looks-again.md) The check of old segments looks again
- [1131](1131-arguments-under-the-c-locale.md) Arguments under the C locale
- [1153](1153-a-passed-check-of-ranges-in-the-log.md) A passed check of ranges in the log
- [1154](1154-a-site-certified-for-a-host.md) A site that is certified for a host
- [1155](1155-leads-on-the-site-and-its-operation.md) Leads on the site, its security and its operation *(record)*
- [1222](1222-ready-with-an-expired-certificate.md) Ready with an expired certificate
- [1337](1337-health-and-doctor-missed-a-closed-policy-and-a-stopped-site.md) Health and doctor missed a closed policy and a stopped site
- [1338](1338-one-failed-read-of-a-policy-was-final.md) One failed read of a policy was final
- [1355](1355-an-expired-leader-kept-the-lead.md) A leader whose certificate had expired kept the lead
- [1356](1356-four-leads-in-the-newest-fixes.md) Four leads in the newest fixes *(record)*
- [1358](1358-heartbeats-from-a-stalled-log.md) A site with a stalled log went on answering followers
- [1702](1702-sign-in-operators-and-revocation.md) Sign-in, operators and revocation
- [2018](2018-G18-an-old-log-segment-stayed-in-one-copy.md) G18: An old segment of the boundary log that was deleted from one copy was not restored
- [2402](2402-X2-own-files-met-any-script.md) X2: A local cluster let any script read the user's own files
- [2504](2504-T4-a-revoked-coordinator-stops-python.md) T4: One revoked or expired coordinator stopped every Python client
- [2519](2519-T19-a-revocation-from-the-future.md) T19: A revocation made under a fast clock shut out sites that were not revoked
- [2602](2602-M2-the-console-showed-what-was-not-so.md) M2: The console showed what was not so
- [2603](2603-M3-unverified-addresses-signed-in.md) M3: An ID token with an unverified address was admitted
- [2606](2606-M6-lost-output-exited-0.md) M6: A command exited 0 when its output could not be written
- [2610](2610-M10-an-upgrade-under-running-nodes-admits-nothing.md) M10: `cluster up` on a cluster that still ran the earlier release left it admitting nothing
- [2725](2725-K25-an-archive-loses-a-segment-unnoticed.md) K25: only an audit noticed a segment that an archive had lost
- [2804](2804-a-site-that-hung-up-was-taken-for-a-stranger.md) A site that hung up was taken for a stranger
- [2805](2805-T27-a-crowd-of-callers-closed-the-port.md) T27: A crowd of callers closed the API's port
- [2809](2809-T34-a-revocation-during-a-publication.md) T34: A revocation during a publication kept the site down
- [2836](2836-M30-members-that-share-a-provider.md) M30: Members that share a provider could not sign in
- [2837](2837-M31-copying-the-tokens-refused-valid-ones.md) M31: Copying the tokens refused valid ones
- [2838](2838-M32-two-statements-on-sign-in.md) M32: Two statements on sign-in were not kept
- [3006](3006-X2-an-edited-default-policy.md) X2: an old default policy kept any script if another line had been edited
- [3102](3102-K35-a-revocation-came-late-or-was-undone.md) K35: a revocation came late, missed renewals, or was undone
- [3103](3103-K35-tokens-and-names.md) K35: tokens lasted for ever, requests outlived them, and a provider could take their names
- [3107](3107-K36-what-operators-and-disks-show.md) K36: what operators, backups and health pages show
- [3303](3303-T30-waiting-publications-blocked-health.md) T30: Four waiting publications blocked a site's health check
- [3405](3405-G22-doctor-passed-a-refused-ledger.md) G22: `doctor` passed a coordinator whose ledger was refused
- [3902](3902-M11-doctor-passed-checks-that-it-had-not-made.md) M11: `doctor` passed checks that it had not made
- [3907](3907-M13-an-upgrade-step-left-a-revoked-key-in.md) M13: An upgrade step left a revoked key in
- [4254](4254-M24-doctor-passed-beside-a-refused-leader.md) M24: `doctor` passed at the followers of a leader that served nothing
- [8802](8802-an-old-client-on-new-sites.md) The client and policy of 0.3.0, on a new cluster *(record)*
- [9514](9514-LK13-a-sign-in-kept-a-name-of-the-token-file.md) LK13: a sign-in kept a name for which a token was issued later
- [9604](9604-CO1-CO3-CO4-CO5-CO7-five-faults-of-the-console.md) CO1, CO3, CO4, CO5, CO7: Five faults of the console

## Tests and reviews (`testing`)

- [0068](0068-a-checker-from-outside.md) A checker that knows only the promises
- [0069](0069-breaks-that-got-past.md) Two breaks that the checker missed at first
- [0077](0077-a-seed-that-replays.md) A seed that replays
- [0080](0080-tests-that-were-changed.md) Tests that their authors changed
- [0124](0124-a-newcomers-reading.md) A newcomer's trial, and a newcomer's reading
- [0125](0125-lanes-for-the-tests.md) Lanes for the tests *(superseded in part by [0390](0390-suites-side-by-side.md))*
- [0133](0133-the-checker-on-the-stand-in.md) The checker on the stand-in *(record)*
- [0134](0134-two-new-releases.md) Two new things that a site releases
- [0145](0145-two-checks-read-again.md) Two checks, read again *(record)*
- [0176](0176-a-second-reading.md) A second reading *(record)*
- [0177](0177-designs-that-lost.md) Designs that lost, and where to find them
- [0179](0179-claims-that-had-no-check.md) Claims that had no check
- [0180](0180-slow-after-a-new-leader.md) Short jobs are slow after a new leader *(superseded by [0292](0292-faults-against-predicted-loops.md))*
- [0183](0183-changed-fault-tests-read-again.md) Changed fault tests, read by someone else *(record)*
- [0185](0185-names-in-the-fields-terms.md) Classes are named in the field's terms
- [0292](0292-faults-against-predicted-loops.md) Faults against predicted loops
- [0300](0300-what-could-be-deleted.md) What could be deleted, and what could not
- [0310](0310-the-final-check.md) The final check *(record)*
- [0320](0320-a-fresh-reading.md) A fresh reading of the planner, a predicted loop and a release *(record)*
- [0370](0370-a-second-final-check.md) A second final check *(record)*
- [0390](0390-suites-side-by-side.md) Suites side by side
- [0391](0391-a-second-search-for-code-to-delete.md) A second search for code to delete *(record)*
- [0410](0410-a-third-final-check.md) A third final check *(record)*
- [0430](0430-a-reading-of-the-bound-and-the-gate.md) A reading of the bound, and of a release *(record)*
- [0621](0621-pandas-without-numexpr.md) The tests do not depend on whether numexpr is installed
- [0780](0780-a-check-after-the-first-fixes.md) A check after the first fixes *(record)*
- [0932](0932-ports-that-tests-shared.md) Tests that could take each other's ports
- [1000](1000-a-second-check.md) A second check *(record)*
- [1051](1051-tests-that-needed-a-quiet-machine.md) Tests that needed a quiet machine
- [1190](1190-a-third-check.md) A third check *(record)*
- [1200](1200-a-test-that-wanted-a-round-trip-a-second.md) A test that wanted a round trip every second
- [1271](1271-a-second-reading-of-changed-tests.md) A second reading of the tests changed in 1051 and 1242 *(record)*
- [1304](1304-a-port-that-outlived-its-node.md) A port that outlived its node in tests
- [1357](1357-testers-and-two-more-checks.md) Testers, and two more checks
- [1400](1400-one-queue-for-the-tests.md) One queue for the tests
- [1401](1401-checks-of-the-python.md) Checks of the Python, and the fuzzer's findings
- [1402](1402-past-verdicts-and-fault-runs.md) Past verdicts and fault runs *(record)*
- [1403](1403-runs-on-separate-machines.md) Runs on separate machines *(record)*
- [1405](1405-a-manual-without-history.md) A manual without history
- [1406](1406-the-queue-runs-the-same-tests.md) The queue runs the same tests
- [1489](1489-the-promises-under-faults.md) The promises under faults, after the store's fourth format *(record)*
- [1670](1670-the-promises-with-a-new-ledger-and-loops-that-run-ahead.md) The promises, with a new ledger and loops that run ahead *(record)*
- [1845](1845-a-second-reading-of-the-service.md) A second reading of spare copies, suspension and access *(record)*
- [1846](1846-promises-that-changed.md) Promises that changed
- [1860](1860-power-loss.md) Cutting the power under the ledger and the store
- [1910](1910-four-faults-of-a-machine.md) Four faults of a machine
- [1911](1911-runs-of-the-promise-checks.md) Runs of the promise checks *(record)*
- [1912](1912-promises-that-nothing-checked.md) Promises that nothing checked
- [2800](2800-the-record-against-the-promises.md) The record of 200 analysts against the promises *(record)*
- [2807](2807-weakened-promises-and-pages-that-disagreed.md) Weakened promises, and pages that disagreed *(record)*
- [2808](2808-a-third-record-against-the-promises.md) A third record against the promises *(record)*
- [2813](2813-a-second-reading-of-the-new-scenarios.md) A second reading of the scenarios `restore` and `site-list` *(record)*
- [2815](2815-a-second-reading-of-the-remaining-changed-tests.md) A second reading of the remaining changed tests *(record)*
- [2828](2828-a-second-reading-of-the-last-changed-tests.md) A second reading of the last changed tests *(record)*
- [2829](2829-the-last-checks.md) The checks at 0c410ce0 *(record)*
- [2831](2831-the-recorder-of-syncs-met-other-events.md) The recorder of syncs met other events
- [2839](2839-a-second-reading-of-the-latest-tests.md) A second reading of the latest tests *(record)*
- [2841](2841-the-checks-after-the-last-fixes.md) The checks after the last fixes *(record)*
- [3305](3305-K38-K44-K48-H26-leads-that-were-checked.md) K38, K44, K48 and H26: leads that were checked, and changed no code *(record)*
- [3404](3404-the-checker-restores-and-changes-sites.md) The promise checker restores a backup and changes the list of sites
- [3500](3500-a-second-reading-of-loosened-tests.md) A second reading of loosened and replaced tests *(record)*
- [3604](3604-the-checkers-gaps-around-a-restore.md) The checker's gaps around a restore and a removal
- [3900](3900-a-hang-of-the-api-tests-that-did-not-repeat.md) A hang of the API's tests that did not repeat
- [3909](3909-three-scenarios-on-three-seeds-were-not-run.md) Three scenarios on three seeds were not run
- [7803](7803-less-compiling-in-tests.md) Less compiling saves the tests little *(record)*
- [7920](7920-a-second-reading-of-tests-and-sums.md) A second reading of the changed tests, and of sums that are no longer taken *(record)*
- [7950](7950-honest-work-after-the-new-rules.md) 7950: Does honest work still pass? *(record)*
- [7961](7961-the-privacy-pages-for-an-outsider.md) 7961: The privacy pages, for an outsider *(record)*
- [7962](7962-rewriting-the-analysts-pages.md) 7962: Rewriting the analyst's pages *(record)*
- [7963](7963-the-operators-pages-for-an-outsider.md) The operators' pages and three references, for an outsider *(record)*
- [7964](7964-the-pages-on-data-partners-and-limits.md) 7964: The pages on data, partners and limits, rewritten *(record)*
- [7965](7965-internals-in-plain-words.md) The pages on internals and fault tests, in plain words *(record)*
- [7966](7966-a-first-reading-of-the-manual.md) 7966: A first reading of the manual, by a modeller and a data owner *(record)*
- [7967](7967-what-the-shorter-manual-lost.md) 7967: What the shorter manual lost *(record)*
- [8600](8600-the-record-against-the-promises.md) The record against the promises of 0.4.0 *(record)*
- [8801](8801-the-quick-tests.md) The quick tests
- [8960](8960-the-analysts-pages-shortened.md) 8960: The analyst's pages, shortened *(record)*
- [8961](8961-a-second-cut-of-the-operators-pages.md) 8961: A second cut of the operators' pages *(record)*
- [9104](9104-drawn-histories-of-two-lenders-and-a-partner.md) Drawn histories of two lenders and a partner
- [9605](9605-which-admitted-losses-have-a-fix-left.md) Which admitted losses and wrong answers have a fix left
