# Noise in vectors, and one copy of each tile

Component: scan. Status: current.

**How we knew.** One lender of 60,000 rows ran the mix's 80 descents for 100 iterations, after [1480](1480-shift-each-cell-and-scale-once.md).
The products had 25% of its samples, reading 14%, the gate's evidence 13%, ranges 12% and the perturbed run's noise 11%. A lone descent spent 77% on copying and checksums.

Each change was then timed by itself in one process: one scan thread, 150,000 rows, and the mix's cohorts and widths, each gradient with its perturbed twin.
The thread was a hyperthread of a busy machine with AVX-512, so the figures are noisy. The variants took turns.

## Noise

An error is a hash of its operand, so that equal rows stay equal. `RowNoise` computes the same bits as the scalar `Perturbation`, eight at a time.

| ns a row, for 80 jobs | | | |
|---|---|---|---|
| Scalar | 9,467 | 8,633 | 6,792 |
| In vectors | 5,392 | 5,983 | 7,067 |

The medians differ by 31%, which is more than the profile promised, and the third pair shows no gain. In profiles the noise fell from 11% to under 4%.

- A cheaper hash would have changed every perturbed run's bits, and with them which scripts the fuzzer sees refused. Equal bits made the change checkable.
- Branch-free scalar code, left to the compiler to vectorize, was not tried: with the sites' small budget for inlining, one missed call would silently undo it.
- Before AVX-512 there is no vector conversion from long to double. Adding the units to the bits of 1.5 * 2^52 does it.
- A perturbed sigmoid used to compute the plain one and then throw it away.

## One copy

A block of 3.3 MB was copied, read back for its checksum, and copied again into the panel, and did not fit the cache for any of them.

| Option | |
|---|---|
| A checksum for each tile | a new format, and tiles differ with the processor |
| Check in place | does not see the bytes that were computed on ([0191](0191-check-every-read.md)) |
| **Copy a tile, and take it into the block's running CRC** | no new format. The verdict comes after the block's arithmetic |

The last is safe because nothing of a pass leaves or is kept before all its blocks have ended, and a failed check fails every consumer of the block. A cursor for masked exchange
sends rows as it goes, so it still checks first. If the table's width is the panel's and no column has a pivot or a gap, the copy is the panel.

| ns a row, for a lone descent | | | |
|---|---|---|---|
| The whole block, then the panel | 544 | 636 | 442 |
| One copy of each tile | 456 | 462 | 489 |

That is 15% in the medians, far less than the factor of 2.3 of a prototype on another processor. This one has 32 MB of third-level cache, which held the block.
On the real lender, with five threads, 100 iterations went from 7.6 to 4.8 CPU seconds with both changes, in one run each. Reading is still 63% of a lone pass, and is now one trip to memory.

## Tried, and not kept

Tiles of 128 and 512 rows took 6,467 and 6,658 ns a row, against 4,975 for 256. Sharing the cache with a sibling thread does not call for smaller tiles.

## With sixteen registers

At first `ShiftedProducts` took one vector at a time under AVX2, and so read the tile from the second-level cache for each. It had 20% of the scan, for a third of the gradients.
Thirty such processes at once, on 32 hyperthreads with AVX2 and 512 kB of that cache, took these ns a row on average:

| Rows in a tile | One vector, on 20 columns | Two vectors, on 8 |
|---|---|---|
| 128, as that cache gives | 16,587 and 14,495 | 13,906 and 13,833 |
| 256 | 16,007 | 14,403 |
| 64 | 15,700 | |

The second kernel was taken: it gains 5 to 16%. The products alone would take 7,900 ns at the best rate of that machine's BLAS.
