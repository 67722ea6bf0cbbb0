package org.larkspur.cli.analyst;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.cli.CommandFailure;
import org.larkspur.ingest.BorrowerHash;
import org.larkspur.language.value.Datasets;
import org.larkspur.site.store.Linking;

/** The left join that linking makes, in memory: a row of the partner's for each of the lenders', and a last column {@code found}. */
final class PooledLink {
    /** @param borrowers those of the rows, in order */
    record Side(Datasets.Whole rows, List<BorrowerHash> borrowers) {}

    private PooledLink() {}

    static Datasets.Whole of(Side partner, Side lenders) {
        Holding own = partner.rows.holdings().getFirst();
        if (partner.rows.holdings().size() > 1 || own.schema().names().contains(Linking.FOUND.name())) {
            throw new CommandFailure("'%s' cannot be linked unless one site holds it, without a column 'found'"
                    .formatted(own.dataset()));
        }
        Map<BorrowerHash, Integer> positions = new HashMap<>();
        for (BorrowerHash borrower : partner.borrowers) {
            if (positions.put(borrower, positions.size()) != null) {
                throw new CommandFailure(
                        "'%s' has two rows of one borrower, so it cannot be linked".formatted(own.dataset()));
            }
        }
        int width = own.schema().size();
        int height = lenders.borrowers.size();
        double[] cells = new double[height * (width + 1)];
        for (int row = 0; row < height; row++) {
            Integer at = positions.get(lenders.borrowers.get(row));
            int first = row * (width + 1);
            if (at == null) {
                Arrays.fill(cells, first, first + width, Double.NaN);
            } else {
                System.arraycopy(partner.rows.cells().values(), at * width, cells, first, width);
                cells[first + width] = 1;
            }
        }
        List<Column> columns = new ArrayList<>(own.schema().columns());
        columns.add(Linking.FOUND);
        Schema schema = new Schema(columns);
        return new Datasets.Whole(
                new Matrix(height, width + 1, cells),
                schema,
                lenders.rows.keys(),
                List.of(new Holding(own.site(), own.dataset(), schema, height, 0, 0, own.keys(), own.currencies())));
    }
}
