# I8: damaged Parquet and gzip files were served

Component: import. Status: current.

**Found by.** An independent model-run test of the import, which published ordinary exports to a cluster.

**How it showed.** A page with a flipped bit gave a wrong amount. Rows added to a `.csv.gz` with `>>` were dropped.

**Cause.** DuckDB verifies no page checksums. The JDK's gzip reader takes a bad header after a member for the end.

**Fix.** `PageChecksums` walks the pages with Parquet's own header classes. Gzip is read by Commons Compress, which reports what follows a member.

**Test.** `RecordedByTheFormatTest`: `aPageMustMatchItsChecksum`, `onlyAWholeMemberMayFollowAGzipMember`.

**Cost.** Two dependencies, and one more reading of the pages that have checksums. A gzip file that is padded with zeros is refused too.
