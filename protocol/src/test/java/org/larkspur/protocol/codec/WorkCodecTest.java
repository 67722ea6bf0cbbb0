package org.larkspur.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.protocol.codec.Steps.ALL;
import static org.larkspur.protocol.codec.Steps.X;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.protocol.Wire;

class WorkCodecTest {
    private final Steps link = new Steps();
    private final WorkEncoder encoder = new WorkEncoder();

    @Test
    void everyOperatorAndFragmentArrivesAsItWasSent() {
        Work work = Steps.everyKind();
        for (int round = 0; round < 3; round++) {
            assertThat(link.carry(encoder, work)).isEqualTo(work);
            assertThat(link.last().getTerm()).isEqualTo(7);
        }
    }

    @Test
    void aCheckOfRangesArrivesWithItsFragmentAndMustFitIt() {
        Work plain = sums(X.zip(BinaryOp.GREATER, RowExpr.constant(1)));
        Fragment sum = plain.fragments().getFirst();
        List<RangeCheck.Step> steps = List.of(
                new RangeCheck.Step(List.of(), RangeCheck.Step.EXACT),
                new RangeCheck.Step(List.of(), Matrix.column(0.9, 1.1), Matrix.scalar(1.25), RangeCheck.Step.EXACT),
                new RangeCheck.Step(
                        List.of(0, 1), RangeCheck.Step.EXACT, RangeCheck.Step.EXACT, Matrix.filled(2, X.cols(), 1.75)));
        Work work = new Work(
                plain.fragments(),
                Set.of(),
                List.of(new RangeCheck(sum, RangeCheck.Scope.FULL, steps, List.of(2), Matrix.scalar(3))));
        for (int round = 0; round < 3; round++) {
            assertThat(link.carry(encoder, work)).isEqualTo(work);
        }
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new RangeCheck(sum, RangeCheck.Scope.KINK, steps, List.of(1), Matrix.scalar(3)));
    }

    @Test
    void aNanKeepsItsBitsSoThatBothEndsComputeOneLineage() {
        RowExpr odd = RowExpr.constant(Double.longBitsToDouble(0xfff8_0000_0000_0001L));
        assertThat(operand(link.carry(encoder, sums(odd))).lineage()).isEqualTo(odd.lineage());
    }

    @Test
    void whatAnIterationRepeatsIsSentOnlyTwice() {
        List<Integer> sizes = new ArrayList<>();
        for (int iteration = 0; iteration < 500; iteration++) {
            Work work = Steps.iteration(1, iteration);
            assertThat(link.carry(encoder, work)).isEqualTo(work);
            sizes.add(link.last().getSerializedSize());
        }
        int weights = 380 * Double.BYTES;
        assertThat(sizes.getFirst()).isGreaterThan(3 * weights);
        assertThat(sizes.subList(2, sizes.size())).allMatch(size -> size < weights + 200);
    }

    @Test
    void aNewLinkIsTaughtTheDictionaryEntriesAgain() {
        link.carry(encoder, Steps.iteration(1, 0));
        link.carry(encoder, Steps.iteration(1, 1));
        assertThat(new Steps().carry(encoder, Steps.iteration(1, 2))).isEqualTo(Steps.iteration(1, 2));
    }

    @Test
    void aStepMayBeDecodedAfterLaterOnesHaveEmptiedTheDictionary() {
        WorkDecoder lagging = new WorkDecoder();
        List<Supplier<Work>> read = new ArrayList<>();
        for (int iteration = 0; iteration < 3; iteration++) {
            link.carry(encoder, Steps.iteration(1, iteration));
            read.add(lagging.read(link.last()));
        }
        var _ = lagging.read(
                Wire.Step.newBuilder().setForgetDictionaryEntries(true).build());

        for (int iteration = 2; iteration >= 0; iteration--) {
            assertThat(read.get(iteration).get()).isEqualTo(Steps.iteration(1, iteration));
        }
    }

    @Test
    void aFullDictionaryStartsAgainAtBothEnds() {
        int resets = 0;
        for (int job = 2; job < 2500; job++) {
            WorkEncoder another = new WorkEncoder();
            for (int iteration = 0; iteration < 2; iteration++) {
                assertThat(link.carry(another, Steps.iteration(job, iteration)))
                        .isEqualTo(Steps.iteration(job, iteration));
                resets += link.last().getForgetDictionaryEntries() ? 1 : 0;
            }
            assertThat(link.carry(encoder, Steps.iteration(1, job))).isEqualTo(Steps.iteration(1, job));
            resets += link.last().getForgetDictionaryEntries() ? 1 : 0;
        }
        assertThat(resets).isEqualTo(1);
    }

    @Test
    void keepAndRecallAreNeverTakenForTheValueThatTheyEqual() {
        RowExpr value = X.select(0).map(UnaryOp.EXP);
        for (int round = 0; round < 3; round++) {
            for (RowExpr form : List.of(value, value.kept(), value.recalled())) {
                RowExpr arrived = operand(link.carry(encoder, sums(form.map(UnaryOp.ABS))));
                assertThat(arrived.input(0).op().getClass()).isEqualTo(form.op().getClass());
            }
        }
        RowExpr together =
                operand(link.carry(encoder, sums(RowExpr.concat(List.of(value.recalled(), value, value.kept())))));
        assertThat(together.inputs())
                .map(input -> input.op().getClass().getSimpleName())
                .containsExactly("Recall", "Unary", "Keep");
    }

    @Test
    void sitesShareAnEncodingOnlyIfTheirFragmentsAreTheSameObjects() {
        SiteId second = new SiteId("lender-02");
        SiteId third = new SiteId("lender-03");
        Work plain = sums(X.select(0));
        Map<SiteId, EncodedWork> encoded = encoder.encode(Map.of(
                Steps.SITE,
                plain,
                second,
                new Work(plain.fragments(), Set.of()),
                third,
                sums(X.select(0).kept())));
        assertThat(encoded.get(Steps.SITE)).isSameAs(encoded.get(second)).isNotSameAs(encoded.get(third));
    }

    @Test
    void aRecipeOfThousandsOfStepsNeedsNoStack() {
        RowExpr carried = X.select(0);
        for (int iteration = 0; iteration < 20_000; iteration++) {
            carried = carried.zip(BinaryOp.ADD, X.select(1, 2).times(Steps.random(2, 1, iteration)));
        }
        for (int round = 0; round < 3; round++) {
            assertThat(link.carry(encoder, sums(carried))).isEqualTo(sums(carried));
        }
    }

    @Test
    void workThatNoSiteWouldReadFailsByName() {
        Work huge = sums(X.times(Matrix.filled(400, 11_000, 1)));
        assertThatThrownBy(() -> link.carry(encoder, huge))
                .isInstanceOfSatisfying(
                        LarkspurException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
    }

    private static Work sums(RowExpr input) {
        return new Work(List.of(new Fragment.Sums(ALL, input)), Set.of());
    }

    private static RowExpr operand(Work work) {
        return work.fragments().getFirst().operands().getFirst();
    }
}
