# C45: Hints that the policy denies

Component: library. Status: current.

**Found by** an independent model-run test of the clients.

**How it showed.** A hint suggested `coded == 2` or `notna(outcome)`, and a site that admits only the library denied it. The denial of `site(...)` said to declare a segment, which no policy can do for a site.

**Cause.** The hints were written for sites that admit any script.

**Fix.** Each such hint now says what the owners must list first, and the denial says to name the job's sites. The client does not know a site's policy, so it says so everywhere.

**Set aside.** Admitting those expressions by default. Each would need its own argument that it singles nobody out.

**Test.** `test_a_hint_says_what_the_policy_must_declare_for_it` in `test_hidden_rows.py`.
