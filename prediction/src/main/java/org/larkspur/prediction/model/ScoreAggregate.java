package org.larkspur.prediction.model;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.Question;

/**
 * An aggregate that a loop asks again and again, with new coefficients {@code w}: the sum over a cohort of
 * {@code link(x'w)}, or of {@code x * link(x'w)}. A loss has the first form and a gradient the second, however the script
 * spells them. It is found by comparing two iterations' fragments.
 */
public final class ScoreAggregate {
    private final Question template;
    private final Score score;
    private final LinkFunction link;
    private final RowExpr term;
    private final Score.Scaled side;

    /**
     * One asking of the aggregate.
     *
     * @param isOwn whether it differs from the script's own in nothing but the coefficients. A perturbed run's has other
     *     rounding in the rows, and other constants where the script standardizes its columns.
     */
    public record Instance(Question question, double[] coefficients, boolean isOwn) {}

    private ScoreAggregate(Question template, Score score, LinkFunction link, RowExpr term, Score.Scaled side) {
        this.template = template;
        this.score = score;
        this.link = link;
        this.term = term;
        this.side = side;
    }

    /** Empty unless the two differ in the coefficients of one score, and in nothing else. */
    public static Optional<ScoreAggregate> of(Question earlier, Question later) {
        Fragment fragment = later.fragment();
        RecipeMatch match = RecipeMatch.of(fragment, earlier.fragment()).orElse(null);
        if (match == null
                || !(fragment instanceof Fragment.Sums || fragment instanceof Fragment.Cross)
                || !Collections.disjoint(fragment.cohort().filters(), match.differing())) {
            return Optional.empty();
        }
        // The column sums of X * r are the product of X with r.
        Map<Boolean, List<RowExpr>> sides = fragment.operands().stream()
                .flatMap(operand -> operand.cols() > 1
                                && match.differing().contains(operand)
                                && operand.op().equals(new RowOp.Binary(BinaryOp.MULTIPLY))
                        ? operand.inputs().stream()
                        : Stream.of(operand))
                .collect(Collectors.partitioningBy(match.differing()::contains));
        if (sides.get(true).isEmpty()
                || sides.get(false).size() > 1
                || sides.get(true).stream().anyMatch(changing -> changing.cols() > 1)) {
            return Optional.empty();
        }
        Set<RowExpr> changing = new HashSet<>(match.differing());
        RowExpr fixed =
                sides.get(false).isEmpty() ? RowExpr.ONE : sides.get(false).getFirst();
        RowExpr narrow = sides.get(true).stream()
                .reduce((one, other) -> one.zip(BinaryOp.MULTIPLY, other))
                .orElseThrow();
        return Score.in(narrow, match).flatMap(score -> {
            // A single column that is not in the score is just a factor of the term, as in t(y) %*% log(p).
            Score.Scaled side = Score.Scaled.of(fixed, 1);
            boolean isFactor = fixed.cols() == 1 && !score.design().contains(side.columns());
            RowExpr term = isFactor ? narrow.zip(BinaryOp.MULTIPLY, fixed) : narrow;
            Collections.addAll(changing, narrow, term);
            return LinkFunction.of(term, score.node(), changing)
                    .filter(_ -> isFactor || score.design().contains(side.columns()))
                    .map(link -> new ScoreAggregate(
                            later, score, link, term, isFactor ? new Score.Scaled(RowExpr.ONE, 1) : side));
        });
    }

    /** Whether it would be a gradient if the loop changed the factors of its one-column products. */
    public static boolean isLikelyGradient(Question question) {
        Fragment fragment = question.fragment();
        List<RowExpr> changed = fragment.operands().stream()
                .map(operand -> RecipeMatch.substitute(
                        operand,
                        (node, rebuilt) -> node.op() instanceof RowOp.Product(Matrix factor) && factor.cols() == 1
                                ? rebuilt.input(0).times(Matrix.filled(factor.rows(), 1, Math.PI))
                                : rebuilt))
                .toList();
        Question other = new Question(fragment.with(fragment.cohort(), changed), question.sites(), question.origin());
        return of(other, question).filter(ScoreAggregate::isNonlinearGradient).isPresent();
    }

    /** Empty unless the question is this aggregate with other broadcast values. */
    public Optional<Instance> match(Question question) {
        if (!question.origin().equals(template.origin()) || !question.sites().equals(template.sites())) {
            return Optional.empty();
        }
        return RecipeMatch.of(template.fragment(), question.fragment()).map(match -> {
            boolean isOwn = !match.isPerturbed()
                    && match.changedBroadcasts().stream()
                            .allMatch(node -> score.parts().stream()
                                    .anyMatch(part -> part.carrier().equals(node)));
            return new Instance(question, score.coefficients(match), isOwn);
        });
    }

    public Question template() {
        return template;
    }

    public Cohort cohort() {
        return template.fragment().cohort();
    }

    /** The columns that the coefficients multiply, in parts. An intercept that the script adds is a part of its own. */
    public List<RowExpr> design() {
        return score.design();
    }

    public LinkFunction link() {
        return link;
    }

    /** The link's argument is {@code orientation * x'w + offset}. */
    public double orientation() {
        return score.orientation();
    }

    public RowExpr offset() {
        return score.offsets().stream()
                .map(offset -> Score.scalarOf(offset.columns()).isPresent()
                        ? RowExpr.constant(offset.factor()
                                * Score.scalarOf(offset.columns()).getAsDouble())
                        : offset.columns().zip(BinaryOp.MULTIPLY, RowExpr.constant(offset.factor())))
                .reduce((one, other) -> one.zip(BinaryOp.ADD, other))
                .orElse(RowExpr.constant(0));
    }

    /** Whether a row gives both the same term at the same coefficients, whichever columns they sum it with. */
    public boolean hasTermOf(ScoreAggregate other) {
        return link.isSameAs(other.link) && orientation() == other.orientation() && offset().equals(other.offset());
    }

    /** Whether it sums the link alone, without columns of the design. */
    public boolean isPlainSum() {
        return side.columns().equals(RowExpr.ONE);
    }

    /** A linear one has a better shortcut in its X'X. */
    public boolean isNonlinearGradient() {
        return !isPlainSum() && !link.looksLinear();
    }

    public int cells() {
        return side.columns().cols();
    }

    /** The first of the design's columns that the link is summed with. A plain sum may have none. */
    public OptionalInt firstColumn() {
        int part = design().indexOf(side.columns());
        return part < 0
                ? OptionalInt.empty()
                : OptionalInt.of(
                        design().stream().limit(part).mapToInt(RowExpr::cols).sum());
    }

    /** The factor by which the script has scaled those columns. */
    public double sideFactor() {
        return side.factor();
    }

    /** The link's argument in each row. */
    public RowExpr scoreOf(Instance instance) {
        return matchOf(instance).counterpart(score.node());
    }

    /** The link's slope in each row, as the secant over the given distance. */
    public RowExpr slopeOf(Instance instance, double distance) {
        RecipeMatch match = matchOf(instance);
        RowExpr here = RecipeMatch.substitute(
                term, (node, rebuilt) -> match.differing().contains(node) ? match.counterpart(node) : rebuilt);
        RowExpr argument = match.counterpart(score.node());
        RowExpr further = RecipeMatch.substitute(
                here,
                (node, rebuilt) ->
                        node.equals(argument) ? node.zip(BinaryOp.ADD, RowExpr.constant(distance)) : rebuilt);
        return further.zip(BinaryOp.SUBTRACT, here).zip(BinaryOp.DIVIDE, RowExpr.constant(distance));
    }

    /** The first instance's question, with the second's coefficients. */
    public Question withCoefficientsOf(Instance instance, Instance other) {
        RecipeMatch ours = matchOf(instance);
        RecipeMatch theirs = matchOf(other);
        Map<RowExpr, RowOp> carriers = new HashMap<>();
        for (Score.Part part : score.parts()) {
            RowExpr carrier = ours.counterpart(part.carrier());
            RowOp op = theirs.counterpart(part.carrier()).op();
            carriers.put(
                    carrier,
                    carrier.op() instanceof RowOp.Perturbed perturbed ? new RowOp.Perturbed(op, perturbed.how()) : op);
        }
        Fragment fragment = instance.question.fragment();
        List<RowExpr> operands = fragment.operands().stream()
                .map(operand -> RecipeMatch.substitute(
                        operand,
                        (node, rebuilt) -> carriers.containsKey(node)
                                ? RowExpr.of(carriers.get(node), rebuilt.inputs())
                                : rebuilt))
                .toList();
        return ask(fragment.with(fragment.cohort(), operands));
    }

    /** Another fragment, for the same sites and on behalf of the same line. */
    public Question ask(Fragment fragment) {
        return new Question(fragment, template.sites(), template.origin());
    }

    private RecipeMatch matchOf(Instance instance) {
        return RecipeMatch.of(template.fragment(), instance.question.fragment()).orElseThrow();
    }
}
