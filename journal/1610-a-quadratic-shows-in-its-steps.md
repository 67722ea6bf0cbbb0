# A quadratic shows in its steps, but that was not enough

Component: accuracy. Status: current.

**Problem.** 26 of the burst's 80 CGs took 32 perturbed runs, because two runs part by some 5% and meet again ([1490](1490-why-conjugate-gradient-is-run-32-times.md)).
Perturbed runs were 79% of the leader's samples, and the profile within a run was flat: no method had over 8%. Each run also kept its memory to the job's end, so over 4 GB were live.

**Wrong guess, in 1490:** that no trajectory shows a loss to be a convex quadratic. The iterate alone does not, but the iterate beside the residual does.

| Option | Why not, or why |
|---|---|
| Make a run ten times cheaper by recording a loop once and replaying its arithmetic | runs take different branches, so it would be a second interpreter |
| Recognize loops whose vectors are only combined linearly | power iteration is one, and has two ends |
| Excuse a vector that is an affine function of one that vanishes | `x - 1` vanishes too, in a run that happens to fall into the minimum at one |
| Replay the runs that parted, and keep all their vectors | two more runs, and the script's own cannot be started twice |
| **Test each turn's steps as they come** (`QuadraticDescents`) | taken. It keeps five vectors for each operation, and a pair that fails once is dropped |

**The test.** For steps s of one vector and d of another, in every turn: s·d₋ = s₋·d, s·d keeps its sign and is not nearly flat, and s is orthogonal to the new residual. The last is
what rules out `x - 1`. Each holds to 2^-40 of the cells' largest values. At the end the residual must be under 2^-20 of its peak. All that must hold in both runs. Other vectors that pass the first two tests
against that residual are excused as well, as X' times a carried residual must be. Whatever else parts still brings 32 runs.

It is evidence and not proof, like the rest of the check. A loss that is exactly quadratic wherever these runs went, and has a second minimum where none did, would pass.

**What failed.**
- At first a CG was excused only if its runs had used under 0.3% of the tolerance. 25 of the 26 had used more, so nothing changed. They now get the two further runs that any such job gets.
- The residual's own cells swing and part too, once they are only rounding. It is now excused with its iterate.

**Gain.** The 120 CG and PCA jobs of seed 9401, one warm coordinator, AVX2, four hyperthreads of a busy machine. These are single runs, and were not taken in turn.

| | Lenders | Jobs with 32 runs | Leader's CPU, s | In the kernel | Collector | p99, s |
|---|---|---|---|---|---|---|
| Before, three runs | 3 | 26 | 297, 289, 278 | 59 to 68 | 40 to 50 | 98, 97, 94 |
| After, two runs | 1 | 1 | 130, 146 | 15, 29 | 11 | 40, 44 |
| With [1612](1612-small-costs-at-the-centre.md) too | 14 | not counted | 135 | 14 | 12 | |

An ended run now keeps only its result. That was not timed apart. Each follower took 7.5 s.

**Left.** One standardized CG still took 32 runs, for a reason that was not traced. Close calls of the stopping test and growing errors still add about 170 runs to the CGs' 240.

## Taken out

It let a wrong answer through. The end of conjugate gradient is unique, but a script may keep an iterate from the way there. With `if (k == 16) u = w`, and a `min` of a measure of `u` whose cap lay among the runs' values,
one book of 16 was off by 1e-6, where 32 runs refused it. A comparison in place of the `min` was refused all 16 times, and a repeated `tanh` was refused or right.

To withdraw the excuse wherever a later step can hide a difference would take hooks for clamps, `abs`, saturating functions and the rows' recipes. So the test went, and the leader's 160 CPU seconds came back. `f5eae83c` has it.
A sound version must know which values leave the loop, and values alone cannot tell.
