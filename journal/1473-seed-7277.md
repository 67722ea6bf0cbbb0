# Seed 7277: a power of minus one

Component: accuracy. Status: current.

**How it showed.** The fuzzer once judged this seed wrong, and it was then right in over 500 repeats ([1357](1357-testers-and-two-more-checks.md)).

**Wrong guesses.** That the vector kernels change their last bits once they are compiled: a reciprocal is a plain division there. That NumPy picks its loop by where its arrays lie: 8,000 runs of the oracle on a churned heap gave one answer.

**Cause.** The script subtracts `v ^ (-1)` from `(v + 0.001) ^ (-1)` with `v` near 7e8, which leaves four digits. Larkspur computes the power as `1 / v`, and took that for the same in every engine.
On a processor with AVX-512, NumPy 1.24's `power` is a last place below the quotient for 5,020 of the 7,546 rows. Nothing is random, but the verdict depends on the judge's processor:

| The same build, on the same machine | Verdict |
|---|---|
| NumPy as it is | wrong by 1.9e-4, alone and in a campaign under load |
| with AVX-512 switched off by `NPY_DISABLE_CPU_FEATURES` | right, to the last bit |

The first sighting was deleted, so it cannot be shown to be this one. But it has the size that was predicted, and runs on different machines would explain it.

| Option | Outcome |
|---|---|
| Have the oracle divide, as NumPy's `v ** -1` does | The test would pass. But `np.power` is a correct engine too, and the job claimed an error of 2e-14 |
| **Treat the power as any other library function** | taken, in `Perturbation` and `CellRanges`. The script is refused on every processor |

A result of few bits, such as `4 ^ (-1)`, stays exact, and `1 / v` is as exact as before. Test: `SeeminglyExactTest.aPowerOfMinusOneIsRoundedLikeAnyOther`.

**Cost.** On the fuzzer's seeds 4,000 to 7,999, with this and the cures of 1470 to 1472, the same 58 of 3,209 stable scripts are refused as before (1.81%). Two unstable ones more are refused, and none is wrong.
