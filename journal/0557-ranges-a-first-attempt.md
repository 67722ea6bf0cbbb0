# Jumps that every run passes by luck: a first attempt at ranges (R7, still open)

**How it shows.** A value that is zero but for rounding meets `sign`, `d / d`, `max(d * 1e16, 0.5)` or the like. All the perturbed runs agree, and another engine does not. Of 1,500 short scripts
of that kind, 53 were returned and wrong at `0783a52b`, and 32 still are. So are the fuzzer's seeds 3675443, 4037595, 4022286 and 3639787, even after [R6](0556-values-that-no-run-disturbed.md).

**Cause.** A perturbed run is a sample. It moves a value across zero but seldom onto it, an even use hides the sign, a clamp hides noise that is one-sided, and some results need two roundings at once.

**The attempt.** Each result is replayed with a range beside every value, at the centre and in the rows, and refused if a jump, pole or clamp inside a range decides it. A site never tells a width, and
only refuses. A result that the perturbed runs refused is returned if narrow ranges prove it. The work is in the history, and not in the tree:

    git diff ebbc05f2 719d583a | git apply --3way

That brings its own journal entries, with the design, what a check tells of single rows, and the places that no range reaches yet.

| What was run on it | Result |
|---|---|
| The 1,500 scripts, on its first commit | none wrong, and none of 297 stable controls refused |
| 1,000 more with a fresh seed, and the ten known seeds, near its last commit | none wrong, and none of 191 controls refused |
| 96 scripts aimed at a wrong proof, 14 approved ones, and three changes of leader | none wrong |
| The fuzzer's 4,000 scripts of CI | none wrong, but 63 of 3,234 stable ones refused: 1.95%, where the test allows under 2% |
| The 13 fault scenarios of CI, the modellers' scripts and core's group `small` | passed |
| The driver's tests | ten methods fail |
| The accuracy suite's group `rest` | four tests fail |

**Why it was not applied.** It refuses ordinary scripts that have one answer.

- Sameness is known for whole matrices and not for cells, so `sqrt(s - min(s))`, `s == max(s)`, `sum(v < max(v))` and `z - m`, where `m` filled the gaps of `z`, are refused.
- Any undecided branch is refused, even if both arms give the same outputs, as in `if (sum(w) != 1) w = w / sum(w)` or `if (r > 1) r = 1`.
- A solver's range bounds each coefficient by itself, so `X %*% b` forgets that their errors cancel. With a raw column of years it is 25,000 times too wide, and `mean(X %*% b > 0.2)` or
  `round(1000 * X %*% b)` is refused. That grows with the rows: 3 of 13 such scripts at 1.2 million.

**Test.** `KnownWrongAnswersTest.whatIsOnlyRoundingIsNotDividedByItself`, which is expected to fail.
