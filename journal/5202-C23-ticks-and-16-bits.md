# C23: ticks and 16-bit numbers in an exported query

Component: library. Status: current.

**Ticks.** DuckDB reads Arrow's durations from Parquet as `BIGINT`, which a query scored as days. pandas writes them to SQLite as integers too. A limit on size cannot tell them apart: 3,600 is an hour in seconds, and ten years in days.
So that type cannot be read for a duration, and the row gets NULL like any other that cannot. Whole days in such a column need a cast.

**16 bits.** Sites and Python read a 16-bit 0.7998046875 as 0.8, and DuckDB as 0.7998047, on the other side of a bin's edge. DuckDB gives 16 and 32 bits the same type, and a 32-bit number is read as its shortest decimal.

| Option | Against |
|---|---|
| Widen to 32 bits everywhere, then take the shortest decimal | Up to 6e-8 from the stored number, which pandas uses |
| Read exactly, everywhere, each float that fits 16 bits | Changes one 32-bit cell in 8,192, so stored tables could not be rebuilt from their files |
| **Read 16 bits exactly; in SQL, each `FLOAT` that fits them** | For that 32-bit cell, SQL has the stored number and Python its shortest decimal, under 6e-8 apart. A short decimal such as 0.8 or 0.5 is never such a cell |

The shortest decimal of a 16-bit number is deleted from the importer and from Python.

**Tests.** In `test_same_cells.py`, `test_a_durations_ticks_are_not_scored_as_days` and `test_one_of_16_bits_is_read_as_it_is_stored`. Both failed first.
