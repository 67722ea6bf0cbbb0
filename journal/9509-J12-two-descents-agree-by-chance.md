# J12: two descents agreed by chance

Component: joins. Status: current.

**Found by** a model-run check of the joined fit, in [8970](8970-a-joined-fit-can-be-returned-wrong.md). On nearly repeated columns a fit was returned with an error of up to 7e-9.

**Cause.** The error was estimated from the gap between two descents. Along one weak axis that is one draw of the noise.

**Fix.** The known noise, times the inverse Hessian, is a floor of the stated error: see [9510](9510-a-joined-fit-knows-its-noise.md).

**Test.** `JoinedLogitTest.aFitOnNearCopiesIsRightOrRefused`, which has lost its mark.
