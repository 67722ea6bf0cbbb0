# A site judges arguments, not rehearsals

Component: disclosure. Status: current.

**Problem.** An approval bound one text with one set of arguments. One logit of three columns took eight approvals in turn, and nine ordinary calls of the Python
client made 151 different scripts. The only workable policy was `"*"`, under which rows can be read.

| Option | Why not, or why |
|---|---|
| Rehearse each call at the site | The site would need the interpreter and the planner, and its owner would have to read them |
| Ship each procedure's grammar, with holes for arguments | The search for bins takes its sizes from the data, so no rehearsal foresees it. Each new rewrite would void the grammars |
| Check only the script's hash | A free `where` is a differencing attack |
| Typed arguments, and a match by form | Chosen. The site needs one parser of formulas, which the interpreter shares |

None of the first three was built.

The match by form is weaker than a grammar. It holds a fragment to the call's cohort, columns and kinds of operator, and no more. Little is lost: a search for bins must be
allowed to compare a column with any number, so no grammar for it could restrain a coordinator either.

**Arguments stayed strings and numbers.** Lists, formulas and models are text. So the ledger, the log and the API kept their formats, and the log shows what was asked.

**Types are wide, and sites narrow them.** The interpreter binds any formula. So one set of scripts serves both kinds of site, and programs with free conditions still run under `"*"`.

**A model travels by job id.** The coordinator copies it into the new job, and writes where it came from. Sites take its word, as they do for the analyst's name. A signature would
outlive the job, but needs a secret that all coordinators share. A model is held to its `columns`, since the same coefficients on other columns are as good as typed in.
It must also have had this site's rows: a member could fit any coefficients to order on its own.

**A restarted site** knew only the hash of a job's arguments. A step now carries them whenever the site's session has changed since its last answer. Masked products
have attempts of their own, whose steps named no script at all. Naming it there was all that approvals and masked exchange lacked, beside the two sides in the approval.

**Consent.** A policy says just `"library"`, yet an upgrade must not admit new scripts. The site notes the version under `mark_dir`, and a policy can name one.
