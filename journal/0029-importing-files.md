# Importing files larger than memory

Component: import. Status: current.

**Problem.** A file may be larger than memory, in any key order, or broken. A site's memory is capped, and is
read from outside.

**Decision.** A child process imports, so no reader's native memory stays in the site and no file can crash
it. DuckDB decodes Parquet, since it knows every codec and type. Jackson splits CSV, and every field is parsed
strictly, with no type guessed from a sample. Rows go straight to the table while their keys ascend. At the
first key that does not, the import starts again through a merge sort of 64 MiB. Hardwood, and DuckDB's own
`ORDER BY`, were not tried.

**Measured.** One run each, on a busy machine, JVM start included and the final sync not.

| File | Cells | Time | Peak memory |
|---|---|---|---|
| Parquet, 504,000 by 400, in order | 1.6 GB | 8 to 10 s over three runs | 940 MB |
| Parquet, 2.1 million by 40, shuffled | 0.67 GB | 6.2 s | 390 MB |
| Parquet, 1 million by 40, in order | 0.32 GB | 2.4 s | 290 MB |
| Parquet, 4 million by 40, in order | 1.3 GB | 6.1 s | 330 MB |
| CSV, 50,400 by 400 | 0.16 GB | 2.9 s | 300 MB |

Three DuckDB threads were no faster than one: 9.2 s against 9.3 s. Memory follows the size of a row group, which
the file's writer chose. One group of a million rows by 400 took 2 GB.

**Three things that went wrong.**
- DuckDB's stream of chunks ends without an error when a late row group is damaged. A test found that such a
  file was published short. The rows are now counted against the file's own count.
- DuckDB reads ahead up to a share of its memory limit. Four times the rows took 1,200 MB instead of 410. With
  `read_ahead_depth = 0` memory stays level.
- The file of 4 million rows took 46 s. After about 4 s the import fell from 340 MB/s to 11 MB/s, at the moment
  when C2 compiled `DigestBase.engineUpdate`. A debugger found the thread in the JDK's SHA-256 stub. The first
  guesses were the CRC32C stub, the AES stub and masked array copies; switching each off changed nothing. Both
  `-XX:UseAVX=2` and disabling `_digestBase_implCompressMB` cured it, and the importer does the second. It looks
  like a penalty for mixing SSE with AVX-512, but that is unproven: six small loops failed to reproduce it.

**Limit.** A flipped bit that leaves a source file readable is imported as data. At a rebuild it gives another
version name, so it is never served under the old one.
