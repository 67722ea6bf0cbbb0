package org.larkspur.site.scan;

/** A few derived columns on one thread's tile. They take no {@link DerivedPanel}, which a wide table would have to give up. */
final class DerivedColumns implements Operand.Columns {
    private final DerivedTable.Reader reader;
    private final int rowsAtOnce;
    private final double[][] columns;
    private int block = -1;
    private int firstRow;

    DerivedColumns(DerivedTable table) {
        reader = table.new Reader();
        rowsAtOnce = table.rowsAtOnce();
        columns = new double[table.cols()][Tile.ROWS];
    }

    @Override
    public double[] on(Tile tile, int col) {
        if (tile.block() != block || tile.rows()[0] != firstRow) {
            compute(tile);
            block = tile.block();
            firstRow = tile.rows()[0];
        }
        return columns[col];
    }

    private void compute(Tile tile) {
        for (int from = 0; from < tile.count(); from += rowsAtOnce) {
            int rows = Math.min(rowsAtOnce, tile.count() - from);
            double[] values = reader.rows(tile::cells, tile.panelRows().list(), from, rows);
            for (int col = 0; col < columns.length; col++) {
                for (int row = 0; row < rows; row++) {
                    columns[col][from + row] = values[row * columns.length + col];
                }
            }
        }
    }
}
