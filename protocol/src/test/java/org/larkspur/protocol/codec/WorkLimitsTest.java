package org.larkspur.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;

/** What a site would not decode is refused by name before it is sent. */
class WorkLimitsTest {
    @Test
    void datasets() {
        assertThat(carry(ofDatasets(32)).fragments()).hasSize(1);
        assertRefused(ofDatasets(33), "32 datasets");
    }

    @Test
    void parts() {
        assertRefused(RowExpr.concat(Collections.nCopies(4097, Steps.X.select(0))), "4096 parts");
    }

    @Test
    void operations() {
        RowExpr value = Steps.X.select(0).recalled();
        for (int i = 0; i < EncodedWork.MAX_NODES; i++) {
            value = value.map(UnaryOp.EXP);
        }
        assertRefused(value, "operations");
    }

    private static RowExpr ofDatasets(int count) {
        return RowExpr.concat(IntStream.range(0, count)
                .mapToObj(k -> RowExpr.source(new DatasetName("d" + k), 1))
                .toList());
    }

    private static Work carry(RowExpr value) {
        return new Steps().carry(new WorkEncoder(), new Work(List.of(new Fragment.Sums(Steps.ALL, value)), Set.of()));
    }

    private static void assertRefused(RowExpr value, String limit) {
        assertThatThrownBy(() -> carry(value))
                .hasMessageContaining(limit)
                .isInstanceOfSatisfying(
                        LarkspurException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
    }
}
