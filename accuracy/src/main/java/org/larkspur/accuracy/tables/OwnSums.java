package org.larkspur.accuracy.tables;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.Design;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;

/**
 * The script's own sums of many columns and of their squares, as behind means and deviations, and its X'y. One stands in for its twins in the perturbed
 * runs once the replies have told the rows, and each column's mean and size. So the script's own run may have to go a few rounds ahead.
 */
public final class OwnSums {
    /** A job's first sums prepare its columns. Later ones are those of a loop. */
    private static final int MOST_SUMS = 32;

    private final Predicate<RowExpr> isExact;
    private final ColumnSizes sizes;
    private final Map<Lineage, Sum> sums = new LinkedHashMap<>();
    private final Map<Cohort, Double> counts = new HashMap<>();

    private static final class Sum {
        final Question question;
        final ColumnSum form;
        final Design design;
        Matrix reply;

        /** Null until a twin is asked for. It then stays as it is, so that runs of the same draw ask alike. */
        Optional<List<ColumnMove.Known>> known;

        /** Null unless it has a label, and a perturbed run has asked. */
        Gauge gauge;

        boolean isAwaited;
        boolean hasStoodIn;

        Sum(Question question, ColumnSum form) {
            this.question = question;
            this.form = form;
            this.design = Design.of(form.columns());
        }

        boolean isLike(Question other, ColumnSum itsForm) {
            return question.origin().equals(other.origin())
                    && cohort().equals(other.fragment().cohort())
                    && form.squared() == itsForm.squared()
                    && form.label().equals(itsForm.label());
        }

        Cohort cohort() {
            return question.fragment().cohort();
        }
    }

    private record Gauge(Question question, Draw draw, List<ColumnMove> moves) {}

    private record Twin(Sum sum, List<CellErrors> errors) {}

    OwnSums(Predicate<RowExpr> isExact, ColumnSizes sizes) {
        this.isExact = isExact;
        this.sizes = sizes;
    }

    void asks(Question question, ToLongFunction<DatasetName> rowsOf) {
        Cohort cohort = question.fragment().cohort();
        if (sums.size() < MOST_SUMS && cohort.filters().stream().allMatch(isExact)) {
            ColumnSum.of(question.fragment())
                    .filter(form -> isExact.test(form.label()))
                    .ifPresent(form -> {
                        sums.computeIfAbsent(question.lineage(), _ -> new Sum(question, form));
                        counts.put(Cohort.allOf(cohort.base()), (double) rowsOf.applyAsLong(cohort.base()));
                    });
        }
    }

    void isTold(Question question, Matrix reply) {
        Fragment fragment = question.fragment();
        Sum sum = sums.get(question.lineage());
        if (sum != null) {
            sum.reply = reply;
            if (sum.form.squared()) {
                sizes.noteSquares(sum.cohort(), sum.design, reply);
            }
        } else if (fragment instanceof Fragment.Sums && reply.values().length == 1 && counts.size() < MOST_SUMS) {
            RowExpr terms = OwnTables.columnsOf(fragment);
            if (terms.equals(RowExpr.ONE) || terms.op().isLogical()) {
                counts.put(
                        terms.equals(RowExpr.ONE)
                                ? fragment.cohort()
                                : fragment.cohort().and(List.of(terms)),
                        reply.get(0, 0));
            }
        }
    }

    void hasRows(Cohort cohort, double rows) {
        if (counts.size() < MOST_SUMS) {
            counts.put(cohort, rows);
        }
    }

    /** Whether a perturbed run's question has a twin here, which further replies to the script's own run may let stand in. */
    public boolean isWorthWaitingFor(Question perturbed) {
        boolean open = sums.values().stream()
                .anyMatch(sum -> sum.known == null && sum.question.origin().equals(perturbed.origin()));
        Optional<Sum> twin = ColumnSum.of(perturbed.fragment())
                .filter(form -> open && !form.isLabelled())
                .flatMap(form -> twinOf(perturbed, form, Design.of(form.columns()), 1))
                .map(Twin::sum)
                .filter(sum -> sum.known == null);
        twin.ifPresent(sum -> sum.isAwaited = true);
        return twin.isPresent();
    }

    public boolean awaitsReplies() {
        return sums.values().stream()
                .anyMatch(sum ->
                        sum.isAwaited && sum.known == null && knownOf(sum).isEmpty());
    }

    boolean haveStoodIn() {
        return sums.values().stream().anyMatch(sum -> sum.hasStoodIn);
    }

    boolean isStandingIn(Question own) {
        return sums.containsKey(own.lineage()) && sums.get(own.lineage()).hasStoodIn;
    }

    /** @param forTheSites gives the question with the run's perturbed cells */
    Optional<PerturbedTables.StandIn> standInFor(Question perturbed, Draw draw, UnaryOperator<Question> forTheSites) {
        Optional<ColumnSum> form = ColumnSum.of(perturbed.fragment())
                .filter(found -> sums.values().stream().anyMatch(sum -> sum.isLike(perturbed, found)));
        if (form.isEmpty()) {
            return Optional.empty();
        }
        Design theirs = Design.of(form.get().columns());
        return twinOf(perturbed, form.get(), theirs, draw.amplification()).flatMap(twin -> {
            Sum sum = twin.sum;
            sum.known = sum.known == null ? knownOf(sum) : sum.known;
            Optional<PerturbedTables.StandIn> standIn = sum.known
                    .flatMap(known -> ColumnMove.of(known, theirs, twin.errors, draw))
                    .flatMap(moves -> sum.form.isLabelled()
                            ? ofProducts(sum, moves, draw, () -> forTheSites.apply(perturbed))
                            : Optional.of(standIn(
                                    sum,
                                    sum.question,
                                    draw,
                                    _ -> SumErrors.of(
                                            sum.reply,
                                            sum.form.squared(),
                                            counts.get(sum.cohort()),
                                            sum.known.orElseThrow(),
                                            moves))));
            sum.hasStoodIn |= standIn.isPresent();
            return standIn;
        });
    }

    /** The first run that asks has the sites compute its own, which then serves the other draws. */
    private static Optional<PerturbedTables.StandIn> ofProducts(
            Sum sum, List<ColumnMove> moves, Draw draw, Supplier<Question> real) {
        if (sum.gauge == null && !draw.isAmplified()) {
            sum.gauge = new Gauge(real.get(), draw, moves);
        }
        return Optional.ofNullable(sum.gauge)
                .filter(gauge -> !gauge.draw.equals(draw))
                .map(gauge -> standIn(
                        sum,
                        gauge.question,
                        draw,
                        measured -> SumErrors.ofProducts(sum.reply, moves, measured, gauge.moves)));
    }

    /** If either question is refused, the run asks its own. */
    private static PerturbedTables.StandIn standIn(
            Sum sum, Question asked, Draw draw, Function<Matrix, SumErrors> errors) {
        return new PerturbedTables.StandIn(asked, (plain, disturbed) -> {
            if (sum.reply != null
                    && sum.known.isPresent()
                    && plain instanceof Reply.Value told
                    && disturbed instanceof Reply.Value moved) {
                return Optional.of(new Reply.Value(
                        errors.apply(told.cells()).addedTo(told.cells(), moved.cells(), draw), moved.balances()));
            }
            sum.known = Optional.empty();
            return Optional.empty();
        });
    }

    /** The nearest of its call site. Empty too if the run's cells are the script's own. */
    private Optional<Twin> twinOf(Question perturbed, ColumnSum form, Design theirs, double amplification) {
        return sums.values().stream()
                .filter(sum -> sum.isLike(perturbed, form))
                .flatMap(
                        sum -> CellErrors.between(sum.design, theirs, isExact, amplification)
                                .map(errors -> new Twin(sum, errors))
                                .stream())
                .min(Comparator.comparingDouble(twin -> CellErrors.total(twin.errors)))
                .filter(twin -> CellErrors.total(twin.errors) > 0);
    }

    private Optional<List<ColumnMove.Known>> knownOf(Sum sum) {
        Double rows = counts.get(sum.cohort());
        if (rows == null || (sum.reply == null && !sum.form.isLabelled())) {
            return Optional.empty();
        }
        return sizes.of(sum.cohort(), sum.design)
                .flatMap(norms -> meansOf(sum.cohort(), sum.design)
                        .map(means -> IntStream.range(0, means.length)
                                .mapToObj(col -> new ColumnMove.Known(
                                        sum.design.columns().get(col),
                                        means[col],
                                        sum.form.squared()
                                                ? Math.sqrt(sum.reply.values()[col] / rows)
                                                : Math.abs(norms.get(col).centre())
                                                        + norms.get(col).norm() / Math.sqrt(rows)))
                                .toList()));
    }

    /** Empty unless every column's is known. */
    Optional<double[]> meansOf(Cohort cohort, Design design) {
        for (Sum sum : sums.values()) {
            if (sum.reply != null
                    && !sum.form.squared()
                    && !sum.form.isLabelled()
                    && sum.cohort().equals(cohort)
                    && counts.containsKey(cohort)) {
                sizes.noteSums(cohort, sum.design, sum.reply, counts.get(cohort));
            }
        }
        double[] means = design.columns().stream()
                .mapToDouble(column -> sizes.mean(cohort, column).orElse(Double.NaN))
                .toArray();
        return Optional.of(means).filter(all -> Arrays.stream(all).allMatch(Double::isFinite));
    }
}
