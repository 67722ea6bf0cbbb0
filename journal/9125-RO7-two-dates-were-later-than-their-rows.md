# RO7: two kinds of date were later than their rows

Component: store. Status: current.

**Found by** an independent model-run test. A result on a dated and an undated dataset had the first one's day. And a filter on two columns read older rows than `freshness` gave for either.

**Cause.** `Catalog.asOf` passed over undated holdings. Each view was dated by itself.

**Fix.** A site with any undated part has no date. A view that waits is dated by the version that answers it together with the dataset's other views.

**Test.** `CatalogDatesTest`, and `RollingBookTest.aViewThatWaitsIsDatedByTheVersionThatAnswersItBesideTheOthers`.

**Cost.** `freshness` can be earlier than the rows that a filter on that column alone reads.
