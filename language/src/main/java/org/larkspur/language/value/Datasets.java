package org.larkspur.language.value;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;

/** What {@code read} reads. */
public sealed interface Datasets {
    Value read(Graph graph, DatasetName name);

    /** The sites' parts of a dataset that has been read, in the order of its rows. */
    List<Holding> holdings(DatasetName name);

    /** Whether a matrix of this many rows may be meant to stand beside rows at the sites. */
    boolean mayBeBorrowers(long rows);

    /** Datasets that stay at their sites. */
    record Federated(Catalog catalog) implements Datasets {
        /** Few matrices of coefficients are this tall, and a cohort may be of any size. */
        private static final long SURELY_TALL = 1 << 16;

        @Override
        public Value read(Graph graph, DatasetName name) {
            FederationMap map = catalog.map(name);
            graph.mixedUnits().note(map);
            Columns columns = Columns.of(graph, map.cols(), () -> RowExpr.source(name, map.cols()));
            return new Rows(
                    new RowSet(map, List.of()),
                    columns,
                    false,
                    new Labels(List.of(), map.schema().columns()));
        }

        @Override
        public boolean mayBeBorrowers(long rows) {
            return rows >= SURELY_TALL || (rows > 1 && isHeight(rows));
        }

        @Override
        public List<Holding> holdings(DatasetName name) {
            return catalog.map(name).holdings();
        }

        boolean isHeight(long rows) {
            return catalog.datasets().stream().anyMatch(map -> map.rows() == rows);
        }
    }

    /**
     * All the rows of a dataset.
     *
     * @param keys equal for datasets whose rows have the same keys in the same order; empty if some have none
     */
    record Whole(Matrix cells, Schema schema, Optional<String> keys, List<Holding> holdings) {
        /** For rows whose positions are their keys. */
        public Whole(Matrix cells, Schema schema) {
            this(cells, schema, Optional.of(""), List.of());
        }
    }

    /** Datasets that are ordinary matrices. */
    record Pooled(Function<DatasetName, Whole> tables) implements Datasets {
        @Override
        public Value read(Graph graph, DatasetName name) {
            Whole whole = tables.apply(name);
            if (whole == null) {
                throw Errors.script("there is no dataset named '" + name + "'", "Check the name.");
            }
            Central rows = Central.of(whole.cells);
            rows.cells().pooledRows = new PooledRows(name, whole.keys, false);
            return new Labels(List.of(), whole.schema.columns()).on(rows);
        }

        @Override
        public boolean mayBeBorrowers(long rows) {
            return false;
        }

        @Override
        public List<Holding> holdings(DatasetName name) {
            return tables.apply(name).holdings();
        }
    }
}
