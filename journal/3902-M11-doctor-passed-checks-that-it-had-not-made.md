# M11: `doctor` passed checks that it had not made

Component: operations. Status: current.

Found by independent model-run tests of the operator's tools. Reading every other check found the last three rows.

| It said | Since | Now |
|---|---|---|
| OK for a token file of garbage | It looked only at the size | It reads the file as the coordinator does (`IssuedTokens`), and names the first faulty line. If all tokens have expired it warns |
| OK for a file with a byte-order mark, whose first analyst got 401 | Any word was taken for a hash | The mark is dropped, and the coordinator logs a hash that is none |
| Nothing of a coordinator that had exited or hung | No answer gave no finding | It fails, as for a site |
| FAILED for a sound site whose `source_dir` was deleted | It always listed the source | It does so only before the first version |
| OK for a secret that cannot be read | It looked only at the size | It reads the file |
| OK for a link to a disk that is not mounted | It judged the link's folder | It fails |
| That the keys of no dataset agree | | It warns |

`NodeChecksTest` has a case for each.

**Cost.** `doctor` now fails for a coordinator that was stopped on purpose, or that cannot reach its own `api` address. It still does not ask the providers under `sign_in`.
