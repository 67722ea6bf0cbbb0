package org.larkspur.language.builtin;

import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.language.operator.Span;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Labels;
import org.larkspur.language.value.PooledRows;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Text;
import org.larkspur.language.value.Value;

/** {@code X["lender-01", ]}: the rows that one site holds, wherever a publication has moved their range. */
final class SiteRows {
    private SiteRows() {}

    /** Empty unless the index is a string, and the rows of the call's target are borrowers. */
    static Optional<Span> named(Call call, Value index) {
        if (!(Conversions.unwrapped(index) instanceof Text name)
                || !Labels.of(call.value("target")).rows().isEmpty()) {
            return Optional.empty();
        }
        return datasetOf(call.value("target"))
                .map(dataset -> rangeOf(call, dataset, call.graph().need(name.characters())));
    }

    private static Optional<DatasetName> datasetOf(Value target) {
        return target instanceof Rows rows && !rows.transposed()
                ? Optional.of(rows.set().base().dataset())
                : PooledRows.of(target).filter(rows -> !rows.transposed()).map(PooledRows::dataset);
    }

    private static Span rangeOf(Call call, DatasetName dataset, String site) {
        List<Holding> holdings = call.graph().datasets().holdings(dataset).stream()
                .filter(holding -> holding.rows() > 0)
                .toList();
        boolean isCohort = call.value("target") instanceof Rows rows
                ? !rows.set().filters().isEmpty()
                : call.central("target").rows()
                        != holdings.stream().mapToLong(Holding::rows).sum();
        long before = 0;
        for (Holding holding : holdings) {
            if (holding.site().name().equals(site)) {
                if (isCohort) {
                    throw Errors.script(
                            "a site's rows are taken from a cohort", "Take the site first, and then filter.");
                }
                return new Span.Between(Central.integer(before + 1), Central.integer(before + holding.rows()));
            }
            before += holding.rows();
        }
        throw Errors.script(
                "'%s' has no rows at a site named '%s'".formatted(dataset, site),
                "Its sites are %s. For a column, write X[, \"name\"]."
                        .formatted(Naming.some(holdings.stream()
                                .map(holding -> holding.site().name())
                                .toList())));
    }
}
