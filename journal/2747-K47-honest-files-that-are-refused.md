# K47: some honest files are refused

Component: import. Status: current.

**Found by** a model-run review of the admitted limitations. None of the three gives a wrong answer.

**Honest files taken for subtotals.** The only way out was to add a key. Now the refusal names the line and `rows`, which settles it (`EachRowOnceTest.theNumberOfRowsSettlesWhetherALineIsASubtotal`).
The share cannot be zero while subtotals are refused at all ([2351](2351-L16-a-subtotal-that-chance-explains.md)). [2350](2350-round-trips-of-drawn-tables.md) measures it.

**Parquet decimals in BYTE_STREAM_SPLIT: still open.** DuckDB, which reads all Parquet here, fails on them, and so does its next release, 2.0.1.0. A fix needs a second Parquet reader or our own decoder of pages, for an encoding that writers use only when asked. We built neither.
The refusal names the column and the encoding. `CellsTest.splitDecimalsAreRead` is expected to fail.

**A partner's 40 early keys: no fix is possible.** A join could go on without those rows, or the partner could withdraw them alone. Either way two answers would differ by 40 borrowers, which the rule of 50 forbids.
The manual gives the two ways out that keep the rule.
