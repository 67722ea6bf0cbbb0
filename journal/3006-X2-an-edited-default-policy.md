# X2: an old default policy kept any script if another line had been edited

Component: operations. Status: current.

**Found by** an independent model-run test of [the new default](2402-X2-own-files-met-any-script.md), as a lead.

**How it showed.** An older folder whose owner had raised the threshold still admitted any script after the upgrade.

**Cause.** Only a policy that equalled the old default in every term was replaced.

**Fix.** Any older policy whose scripts are just `"*"` is closed once. Its other terms stay.

**Test.** `OldDefaultPolicyTest.anEditOfAnotherTermDoesNotMakeItTheOwnersWord`.

**Cost.** An owner who did choose `"*"` must give `--policy` once more. The command says that it has closed the site.
