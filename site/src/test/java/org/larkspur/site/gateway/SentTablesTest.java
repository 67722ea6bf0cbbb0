package org.larkspur.site.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;

class SentTablesTest {
    @Test
    void aTableWithOtherSizesIsAnotherTable() {
        SentTables sent = new SentTables();
        sent.add(balancedColumn(8), ByteString.copyFromUtf8("digest"));

        assertThat(sent.digestOf(balancedColumn(8))).isPresent();
        assertThat(sent.digestOf(balancedColumn(0x1p40))).isEmpty();
    }

    private static MomentTable balancedColumn(double size) {
        Matrix cells = new Matrix(2, 2, new double[] {0, 0, 0, 4096});
        Matrix sizes = Matrix.row(new double[] {size, 0, 0, 8});
        return new MomentTable(Matrix.scalar(0), Matrix.scalar(1), cells, Optional.of(sizes));
    }
}
