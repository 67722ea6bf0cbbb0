# C14: Procedures computed with a text column's codes

Component: library. Status: current.

**Found by:** an independent model-run test of the clients.

**How it showed.** `library:means` of a `term` such as "6 months" gave 2.47 for 44.8 at sites that admit any script. The manual's example of an owner's procedure did so at any site.

**Cause.** The library refused text only at guarded sites, as a matter of privacy. Arguments reach a script without their columns' kinds, so the language's own check saw no text.

**Fix.** The library refuses text as a number under any policy, also as a weight, an offset or a score. `describe` writes no moments of codes.
An argument whose procedure never reads its `$NAME_kinds` gets text marked as text, as `read` would give it. One that does read it handles the codes itself, as the library does. Marking them there too would refuse a repeat of an earlier release's job.

**What failed.** The first fix looked for `_kinds` anywhere in the text. An independent model-run test passed it with a comment, a variable `n_kinds`, another argument's kinds, and `$x_bases`.
The compiler now lists the arguments that a script names, and each argument is judged by its own.

**Cost.** An owner's procedure that means the codes must write `$x + 0`.

**Tests.** `test_the_library_takes_no_text_for_a_number` and the two after it.
