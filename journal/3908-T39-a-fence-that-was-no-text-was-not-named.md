# T39: A fence that was no text was not named

Component: jobs. Status: current.

Found by an independent model-run test of damaged files. With the top bit of a byte flipped in `mark_dir/fence`, the site exited with `MalformedInputException`, and named no file.

**Cause.** Only a text that was no number counted as damage. A private key that was no text, such as one in DER, failed likewise.

**Fix.** Both now give the message that names the file, at no cost. The tests are `FenceTest` and `PemTest`. Of the other strict reads of text in a node, only the note of a migration that was killed still fails without a name.
