package org.larkspur.gate.joint;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.LogitGradient;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.ScoreWaves;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Declined;
import org.larkspur.gate.RowStream;
import org.larkspur.gate.Rules;
import org.larkspur.gate.Verdict;
import org.larkspur.kernels.ring.Reach;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.PeerWire;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.MaskedProductShape;
import org.larkspur.protocol.masked.PassShape;
import org.larkspur.protocol.masked.SecretCountShape;

/**
 * Judges a logistic gradient over a lender's and a partner's columns, together with the peer and before a value is masked. It
 * leaves only if the same sum without the curve could, if each site's own gradient could, and if its {@link CurveFloor} passes
 * rule 4. The lender is the site that calls.
 */
public final class JoinedGate {
    /** The partner's mean score is told in steps of this size. */
    private static final double CENTRE_STEP = 0.25;

    /** What is done under masks, once for the columns. */
    public interface Streaming {
        void stream(JoinedColumns certified) throws IOException, InterruptedException;
    }

    /** What is done under masks for each gradient. */
    public interface Passing {
        /** This site's share of the lender's cells and then the partner's, for each column of the result in turn. It is uniform by itself. */
        RingMatrix pass(Supplier<ScoreReader> scores, Reach reach) throws IOException, InterruptedException;
    }

    /** The same for {@link ScoreWaves}. */
    public interface Waving {
        /** @param leftOut this site's rows outside its cohort */
        RingMatrix pass(Supplier<ScoreReader> scores, Reach reach, long leftOut)
                throws IOException, InterruptedException;
    }

    /** @param order for the supplies of a secret count, without which the sum is not yet certified */
    private record Certificate(Reach reach, Optional<AdditiveShare> order) {}

    private final MaskedProductShape shape;
    private final Rules rules;
    private final Function<List<RowExpr>, RowStream> range;
    private final JointGate.Peer peer;
    private final CpuThrottle throttle;

    /**
     * @param shape that of a masked product of the two sites' columns
     * @param rules the stricter of the two sites'
     * @param range evaluates expressions on the sum's rows
     */
    public JoinedGate(
            MaskedProductShape shape,
            Rules rules,
            Function<List<RowExpr>, RowStream> range,
            JointGate.Peer peer,
            CpuThrottle throttle) {
        this.shape = shape;
        this.rules = rules;
        this.range = range;
        this.peer = peer;
        this.throttle = throttle;
    }

    /**
     * Settles rules 3 and 5 for all coefficients, since the curve is never zero. The partner's columns must pass as a masked
     * product with the lender's cohort and weight would. The label's classes must share enough rows with the partner's values and amounts.
     *
     * @param verdict on the sums of the side's columns and label, as if a job had asked for it
     * @return a share without cells, or an order for the supplies of a secret count
     * @throws Declined if a rule is broken, or cannot be shown to hold
     */
    public AdditiveShare prepare(
            LogitGradient side, Verdict verdict, RowParts parts, JointGate.Counting counting, Streaming streaming)
            throws IOException, InterruptedException {
        requireCleared(verdict);
        require(peer.calls() || (side.cohort().filters().isEmpty() && !side.isWeighted()));
        JointGate joint = new JointGate(
                new MaskedProductShape(shape.rows(), 2, shape.hostCols()),
                rules,
                parts.withLabel(side.label()),
                peer,
                throttle);
        Survey own = joint.survey(JoinedColumns.operand(side.columnSums(), range));
        Survey shown = peer.calls()
                ? joint.survey(new MaskedOperand(
                        range,
                        new Fragment.Moments(side.cohort(), RowExpr.ONE, RowExpr.ONE, side.weight()),
                        new double[1]))
                : own;
        Optional<AdditiveShare> order = joint.certify(shown, counting);
        if (order.isPresent()) {
            return order.get();
        }
        List<JoinedColumns.Column> columns =
                IntStream.range(0, side.columns().cols()).mapToObj(own::joined).toList();
        streaming.stream(new JoinedColumns(side, rules, columns, shown.unitOfWeights(), agreeCover(columns)));
        return new AdditiveShare(Wire.Share.getDefaultInstance(), 0, OptionalLong.empty());
    }

    /**
     * The gradient, or some columns of its Hessian. Those leave if the gradient could, since they are the limit of its differences.
     *
     * @param verdict on the site's own gradient, as if a job had asked for it
     * @return a share, or an order for the supplies of a secret count
     * @throws Declined if a rule is broken, or cannot be shown to hold
     */
    public AdditiveShare release(
            JoinedColumns table,
            LogitGradient own,
            PassShape pass,
            Verdict verdict,
            JointGate.Counting counting,
            Passing passing)
            throws IOException, InterruptedException {
        Supplier<ScoreReader> scores = scoresOf(table, own, verdict);
        Certificate certificate = certify(new ScoreSurvey(table, peer.calls()), scores, counting);
        if (certificate.order().isPresent()) {
            return certificate.order().get();
        }
        RingMatrix cells = passing.pass(scores, certificate.reach());
        cells.add(Cover.draw(Collections.nCopies(pass.columns(), table.coverBits).stream()
                .flatMap(List::stream)
                .toList()));
        Wire.Share.Builder share = Wire.Share.newBuilder()
                .setCells(ByteString.copyFrom(cells.toBytes()))
                .addAllCoverBits(table.coverBits);
        table.columns.forEach(column -> share.addExponents(column.exponent()));
        int first = pass.firstColumnAt(PassShape.Side.of(peer.calls()));
        IntStream.range(0, pass.columns())
                .forEach(col -> share.addFactorExponents(table.exponentOfFactors(first < 0 ? -1 : first + col)));
        return new AdditiveShare(
                share.build(),
                cells.rows() + (long) table.columns.size() + pass.columns() + table.coverBits.size(),
                minRows());
    }

    /** The same for the {@link ScoreWaves} of the gradient's score. They leave only if the site's own gradient could. */
    public AdditiveShare releaseWaves(
            JoinedColumns table,
            LogitGradient own,
            int harmonics,
            Verdict verdict,
            JointGate.Counting counting,
            Waving waving)
            throws IOException, InterruptedException {
        Supplier<ScoreReader> scores = scoresOf(table, own, verdict);
        WaveSurvey survey = new WaveSurvey(rules, peer.calls(), harmonics);
        Certificate certificate = certify(survey, scores, counting);
        if (certificate.order().isPresent()) {
            return certificate.order().get();
        }
        RingMatrix cells = waving.pass(scores, certificate.reach(), survey.leftOut());
        cells.add(Cover.draw(Cover.bitsOfWaves(harmonics)));
        return new AdditiveShare(
                Wire.Share.newBuilder()
                        .setCells(ByteString.copyFrom(cells.toBytes()))
                        .build(),
                cells.rows(),
                minRows());
    }

    /** The head of the dealer's boundary log tells nothing of this site's rows. */
    public AdditiveShare withDealersLog(AdditiveShare share, Wire.Anchor head) {
        return new AdditiveShare(
                share.message().toBuilder().setDealersLog(head).build(), share.cells(), share.minRows());
    }

    private Supplier<ScoreReader> scoresOf(JoinedColumns table, LogitGradient own, Verdict verdict)
            throws IOException, InterruptedException {
        requireCleared(verdict);
        require(table.serve(own, rules));
        double shift = agreeShift(table, own);
        return () -> new ScoreReader(own, shift, range);
    }

    private List<Integer> agreeCover(List<JoinedColumns.Column> columns) throws IOException, InterruptedException {
        List<Integer> own = columns.stream().map(Cover::bitsOf).toList();
        List<Integer> theirs = peer.swap(
                        "cover", PeerWire.Cover.newBuilder().addAllBits(own).build(), own.size(), minRows())
                .getBitsList();
        require(theirs.size() == (peer.calls() ? shape.hostCols() : shape.callerCols()) - 1
                && theirs.stream().allMatch(bits -> bits >= 0 && bits <= Cover.MOST_BITS));
        return (peer.calls()
                        ? Stream.concat(own.stream(), theirs.stream())
                        : Stream.concat(theirs.stream(), own.stream()))
                .toList();
    }

    /** The mean of the partner's part moves into the lender's, which keeps the reach short and the floor high. */
    private double agreeShift(JoinedColumns table, LogitGradient own) throws IOException, InterruptedException {
        double mean = 0;
        for (int col = 0; !peer.calls() && col < table.columns.size(); col++) {
            mean += table.columns.get(col).mean() * own.coefficients().get(col, 0);
        }
        double centre = CENTRE_STEP * Math.rint(mean / CENTRE_STEP);
        double heard = peer.swap(
                        "centre", PeerWire.Centre.newBuilder().setScore(centre).build(), 1, minRows())
                .getScore();
        return peer.calls() ? heard : -centre;
    }

    private void measure(Consumer<ScoreReader> readNext, Supplier<ScoreReader> scores) throws InterruptedException {
        try (ScoreReader reader = scores.get()) {
            for (long first = 0; first < shape.rows(); first += shape.blockRowsFrom(first)) {
                int rows = shape.blockRowsFrom(first);
                throttle.work(() -> {
                    for (int row = 0; row < rows; row++) {
                        readNext.accept(reader);
                    }
                });
            }
            reader.refusal().ifPresent(refusal -> {
                throw Declined.because(refusal);
            });
        }
    }

    private Certificate certify(PassSurvey survey, Supplier<ScoreReader> scores, JointGate.Counting counting)
            throws IOException, InterruptedException {
        measure(survey::measureNext, scores);
        Reach own = survey.reach();
        PeerWire.Floor theirs = peer.swap(
                "floor",
                PeerWire.Floor.newBuilder()
                        .addAllRows(survey.shown(shape.rows()))
                        .setReach(own.size())
                        .setNoRows(survey.isEmpty())
                        .build(),
                CurveFloor.STEPS,
                minRows());
        require(theirs.getRowsCount() == CurveFloor.STEPS
                && theirs.getRowsList().stream().allMatch(count -> count >= 0 && count <= shape.rows()));
        List<Doubt> doubts =
                theirs.getNoRows() ? List.of() : survey.doubts(CurveFloor.of(theirs.getRowsList()), shape.rows());
        return new Certificate(
                peer.calls() ? new Reach(theirs.getReach()) : own, settle(doubts, survey, scores, counting));
    }

    /** A site's sets are numbered: first those that its peer may name, and then those of its own doubts. */
    private Optional<AdditiveShare> settle(
            List<Doubt> doubts, PassSurvey survey, Supplier<ScoreReader> scores, JointGate.Counting counting)
            throws IOException, InterruptedException {
        PeerWire.Doubts own = PeerWire.Doubts.newBuilder()
                .addAllDoubts(doubts.stream().map(Doubt::told).toList())
                .build();
        PeerWire.Doubts theirs = peer.swap("doubts", own);
        UncertainOverlaps overlaps = new UncertainOverlaps(true);
        add(peer.calls() ? own : theirs, true, overlaps);
        add(peer.calls() ? theirs : own, false, overlaps);
        CommonScores common = new CommonScores(rules.threshold());
        if (theirs.getDoubtsList().stream().anyMatch(doubt -> doubt.getSet() == Doubt.RARE_SCORES)) {
            measure(reader -> common.add(reader.next()), scores);
        }
        List<ToDoubleFunction<ScoreReader>> sets = new ArrayList<>();
        IntStream.range(0, Doubt.RARE_SCORES).forEach(step -> sets.add(row -> Math.scalb(survey.floorAt(row), step)));
        sets.add(row -> common.has(row.score()) ? 0 : 1);
        doubts.forEach(doubt -> sets.add(doubt.own()));
        return JointGate.settle(
                overlaps,
                counting,
                chosen -> members(chosen.stream().map(sets::get).toList(), scores.get()));
    }

    private void add(PeerWire.Doubts told, boolean lenders, UncertainOverlaps overlaps) {
        int own = Doubt.RARE_SCORES;
        for (PeerWire.Doubts.Doubt doubt : told.getDoubtsList()) {
            own++;
            require(doubt.getSet() >= 0 && doubt.getSet() <= (lenders ? Doubt.RARE_SCORES : Doubt.RARE_SCORES - 1));
            require(doubt.getLeastRows() >= rules.threshold() && doubt.getLeastRows() <= shape.rows());
            int callerSet = lenders ? own : doubt.getSet();
            int hostSet = lenders ? doubt.getSet() : own;
            if (doubt.getMayBeNone()) {
                overlaps.add(callerSet, hostSet, doubt.getLeastRows());
            } else {
                overlaps.addMustMeet(callerSet, hostSet, doubt.getLeastRows());
            }
        }
    }

    private static JointGate.Members members(List<ToDoubleFunction<ScoreReader>> sets, ScoreReader reader) {
        return new JointGate.Members(
                members -> {
                    reader.next();
                    Arrays.setAll(members, set -> (long)
                            (SecretCountShape.GRADES * Math.min(1, sets.get(set).applyAsDouble(reader))));
                },
                reader::close);
    }

    private OptionalLong minRows() {
        return OptionalLong.of(rules.threshold());
    }

    private static void requireCleared(Verdict verdict) {
        if (!(verdict instanceof Cleared)) {
            throw Declined.because(verdict.answer() instanceof Refusal refusal ? refusal : Refusal.MALFORMED);
        }
    }

    private static void require(boolean wellFormed) {
        if (!wellFormed) {
            throw Declined.because(Refusal.MALFORMED);
        }
    }
}
