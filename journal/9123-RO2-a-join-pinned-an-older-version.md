# RO2: a join pinned an older version than a plain job

Component: joins. Status: current.

**Found by** an independent model-run test. After an ordinary month, `compare` of a joined and a plain model gave +0.21 of AUC for a true 0.

**Cause.** A join demanded every segment of its views, and a plain job only its cut points.

**Fix.** Both demand the same, and the masked product pools a waiting view's segments as the plain checks do. The partner keeps a range for every version in service. The client's own check is another entry.

**Test.** `SegmentsAloneTest.aNewSegmentServesAtOnceAndAThinOneKeepsItsRows`, which asserted the refusal, and `DrawnHistoriesTest`.

**Cost.** More ranges on the partner's disks: one for each version that serves some cut.
