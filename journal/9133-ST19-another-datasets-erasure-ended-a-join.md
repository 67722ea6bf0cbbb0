# ST19: an erasure in another dataset ended the joins on a waiting view

Component: joins. Status: current.

**Found by** an independent model-run test. Plain jobs on the view went on, and joined ones were denied.

**Cause.** That of [LK18](9132-LK18-another-datasets-erasure-opened-a-range.md): the view's range was linked again, had only lost rows, and was closed.

**Fix.** The same.

**Test.** The same.

**Cost.** Nothing.
