package org.larkspur.protocol.codec;

import static org.larkspur.protocol.codec.Messages.require;
import static org.larkspur.protocol.codec.Nodes.NOTHING;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.algebra.fragment.PathTerms;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.protocol.Wire;

/** One aggregate on the wire, with numbers for its operands and filters. */
final class Fragments {
    private static final int MAX_FILTERS = 1024;

    private Fragments() {}

    static Wire.Fragment.Builder encode(Fragment fragment, ToLongFunction<RowExpr> position) {
        if (fragment.cohort().filters().size() > MAX_FILTERS) {
            throw EncodedWork.beyond(
                    "an aggregate is over rows that more than " + MAX_FILTERS + " filters choose",
                    "Use fewer filters.");
        }
        Wire.Fragment.Builder wire =
                Wire.Fragment.newBuilder().setBase(fragment.cohort().base().name());
        fragment.cohort().filters().forEach(filter -> wire.addFilters(position.applyAsLong(filter)));
        fragment.operands().forEach(operand -> wire.addOperands(position.applyAsLong(operand)));
        return switch (fragment) {
            case Fragment.Sums _ -> wire.setSums(NOTHING);
            case Fragment.Extremes extremes -> extremes.greatest() ? wire.setMaxima(NOTHING) : wire.setMinima(NOTHING);
            case Fragment.Cross _ -> wire.setCross(NOTHING);
            case Fragment.Moments _ -> wire.setMoments(NOTHING);
            case Fragment.KeptGramProduct product -> wire.setKeptGramProduct(Matrices.broadcast(product.factor()));
            case Fragment.LogisticPath path -> wire.setLogisticPath(encode(path.points(), path.terms()));
            case Fragment.LogitFit _ -> throw new IllegalArgumentException("no site is sent a whole fit");
            case Fragment.Curvature _ -> wire.setCurvature(NOTHING);
            case Fragment.Groups groups ->
                wire.setGroups(Wire.Groups.newBuilder()
                        .setUse(Wire.Groups.Use.valueOf(groups.use().name()))
                        .setLevels(groups.levels()));
        };
    }

    private static Wire.LogisticPath.Builder encode(PathPoints points, PathTerms terms) {
        Wire.LogisticPath.Builder wire = Wire.LogisticPath.newBuilder()
                .setBasis(Matrices.broadcast(points.basis()))
                .setLoss(terms.loss())
                .setBinaryLabel(terms.binaryLabel())
                .setMostScore(terms.mostScore())
                .setMisfit(terms.misfit())
                .setSteadyRatio(terms.steadyRatio());
        points.mixing().map(Matrices::broadcast).ifPresent(wire::setMixing);
        return wire;
    }

    private static PathPoints pointsOf(Wire.LogisticPath wire) {
        return new PathPoints(
                Matrices.decode(wire.getBasis()),
                wire.hasMixing() ? Optional.of(Matrices.decode(wire.getMixing())) : Optional.empty());
    }

    private static PathTerms termsOf(Wire.LogisticPath wire) {
        return new PathTerms(
                wire.getLoss(), wire.getBinaryLabel(), wire.getMostScore(), wire.getMisfit(), wire.getSteadyRatio());
    }

    static Fragment decode(Wire.Fragment wire, LongFunction<RowExpr> node) {
        require(wire.getFiltersCount() <= MAX_FILTERS, "too many filters");
        RowExpr[] filters = new RowExpr[wire.getFiltersCount()];
        Arrays.setAll(filters, i -> node.apply(wire.getFilters(i)));
        Cohort cohort = new Cohort(new DatasetName(wire.getBase()), List.of(filters));
        IntFunction<RowExpr> operand = i -> {
            require(i < wire.getOperandsCount(), "too few operands");
            return node.apply(wire.getOperands(i));
        };
        Fragment fragment = switch (wire.getKindCase()) {
            case SUMS -> new Fragment.Sums(cohort, operand.apply(0));
            case MINIMA -> new Fragment.Extremes(cohort, operand.apply(0), false);
            case MAXIMA -> new Fragment.Extremes(cohort, operand.apply(0), true);
            case CROSS -> new Fragment.Cross(cohort, operand.apply(0), operand.apply(1));
            case MOMENTS -> new Fragment.Moments(cohort, operand.apply(0), operand.apply(1), operand.apply(2));
            case KEPT_GRAM_PRODUCT ->
                new Fragment.KeptGramProduct(
                        cohort,
                        operand.apply(0),
                        operand.apply(1),
                        operand.apply(2),
                        Matrices.decode(wire.getKeptGramProduct()));
            case LOGISTIC_PATH ->
                new Fragment.LogisticPath(
                        cohort,
                        operand.apply(0),
                        operand.apply(1),
                        operand.apply(2),
                        operand.apply(3),
                        pointsOf(wire.getLogisticPath()),
                        termsOf(wire.getLogisticPath()));
            case CURVATURE -> new Fragment.Curvature(cohort, operand.apply(0), operand.apply(1));
            case GROUPS ->
                new Fragment.Groups(
                        cohort,
                        operand.apply(0),
                        operand.apply(1),
                        Fragment.Groups.Use.valueOf(wire.getGroups().getUse().name()),
                        wire.getGroups().getLevels());
            case KIND_NOT_SET -> throw new IllegalArgumentException("a fragment of no kind");
        };
        require(fragment.operands().size() == wire.getOperandsCount(), "too many operands");
        return fragment;
    }
}
