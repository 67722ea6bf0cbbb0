# Preparing along the row

Component: scan. Status: current.

**The problem.** `ColumnPreparer` took one vector of columns down 48 rows, with its five numbers in registers ([6101](6101-the-prepared-column-in-the-scan.md)). Its loads lay 3 KB apart, and `Lanes.load` was 14% of the largest lender ([7940](7940-where-the-time-goes.md)).
A reader of single rows also paid for a call with each vector.

**The roofline.** A row of 400 curves is 100 vectors under AVX2, of about ten instructions each. At three a cycle that is some 120 ns.

| ns a row, on a busy hyperthread | AVX2 | AVX2, panel of 3.7 MB | AVX-512 |
|---|---|---|---|
| Down 48 rows | 270 to 315 | 315 to 350 | 170 to 210 |
| Down 8 rows | 345 | 460 | 215 |
| Down 48, ordering the lanes as integers | 270 to 300 | | 175 to 225 |
| Along two rows, in windows | 250 | 275 | 225 |
| Along four, in windows | 195 to 215 | 205 to 220 | 185 to 250 |
| **Along four, with bounds checks** | 215 to 265 | 250 | 210 to 250 |

Windows need 128 KiB of slack behind each of twelve panels, and so were not taken.

**What it gains.** The burst's paths alone were replayed side by side ([8301](8301-how-a-real-lender-was-measured.md)). This includes marking a curve's gaps in one instruction, which took two.

| The scan's CPU, s | Before | After | And tiles of 128 rows |
|---|---|---|---|
| AVX2 | 42.5 | 40.4 | 42.6 |
| AVX-512 | 31.6 | 30.2 | |

The second line shows no gain, since its first run made 49 passes and the other 30. **We expected the cache to be the limit, and here it is not.** The benchmark's machine probably has a smaller one, and may gain more.

**Left.** X'y takes 670 ns a row under AVX2 and 225 under AVX-512, probably since its sums and ranges need more than sixteen registers.
