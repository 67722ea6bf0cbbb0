package org.larkspur.kernels.dense;

import java.util.Arrays;
import org.larkspur.algebra.Matrix;
import org.ojalgo.OjAlgoUtils;
import org.ojalgo.matrix.store.RawStore;
import org.ojalgo.structure.Access2D;

/** Matrices to and from ojAlgo. Every use of the library starts here, so this is where it is set up. */
final class Stores {
    static {
        // It would otherwise greet on standard output, and start threads that compete with other jobs.
        System.setProperty("shut.up.ojAlgo", "true");
        OjAlgoUtils.limitThreadsTo(1);
    }

    private Stores() {}

    static RawStore of(Matrix matrix) {
        double[][] rows = new double[matrix.rows()][];
        Arrays.setAll(rows, row -> Arrays.copyOfRange(matrix.values(), row * matrix.cols(), (row + 1) * matrix.cols()));
        return RawStore.wrap(rows);
    }

    static Matrix toMatrix(Access2D<?> store) {
        return Cellwise.tabulate(store.getRowDim(), store.getColDim(), store::doubleValue);
    }
}
