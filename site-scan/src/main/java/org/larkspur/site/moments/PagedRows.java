package org.larkspur.site.moments;

import java.util.Optional;
import java.util.function.IntFunction;
import org.larkspur.site.memory.KeptValue;
import org.larkspur.site.memory.KeptValues;

/** The rows of a matrix that an attempt keeps, in the site's memory budget or else in its spill space. */
record PagedRows(Optional<KeptValue> pages, int cols) {
    private static final int CELLS_OF_A_PAGE = 4096;

    /** There was no room for a page, or the disk has not given it back as it was. */
    static final class Lost extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    static PagedRows of(KeptValues owner, int count, int cols, IntFunction<double[]> rows) {
        int height = heightOfAPage(cols);
        Optional<KeptValue> pages = owner.newUnnamed(Math.ceilDiv(count, height));
        double[] page = new double[height * cols];
        for (int first = 0; first < count && pages.isPresent(); first += height) {
            int length = Math.min(height, count - first);
            for (int row = 0; row < length; row++) {
                System.arraycopy(rows.apply(first + row), 0, page, row * cols, cols);
            }
            pages.get().write(first / height, page, length * cols);
        }
        return new PagedRows(pages, cols);
    }

    private static int heightOfAPage(int cols) {
        return Math.ceilDiv(CELLS_OF_A_PAGE, cols);
    }

    /** For one thread. It gives a row in an array that lasts until the next call, or throws {@link Lost}. */
    IntFunction<double[]> reader() {
        int height = heightOfAPage(cols);
        return new IntFunction<>() {
            private final double[] page = new double[height * cols];
            private final double[] row = new double[cols];
            private int loaded = -1;

            @Override
            public double[] apply(int index) {
                if (index / height != loaded && !pages.orElseThrow(Lost::new).read(index / height, page)) {
                    throw new Lost();
                }
                loaded = index / height;
                System.arraycopy(page, index % height * cols, row, 0, cols);
                return row;
            }
        };
    }

    void free() {
        pages.ifPresent(KeptValue::free);
    }
}
