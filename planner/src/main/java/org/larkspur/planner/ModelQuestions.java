package org.larkspur.planner;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.algebra.fragment.PathTerms;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Rounding;
import org.larkspur.planner.linear.TableProduct;
import org.larkspur.planner.loops.LogisticAggregate;
import org.larkspur.planner.loops.LogisticModel;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.planner.rewrite.RewriteRules;
import org.larkspur.planner.rewrite.RowTraits;
import org.larkspur.planner.rewrite.SiteGroups;
import org.larkspur.planner.rewrite.Stage;

/** All that a proven loop asks the sites about one model. */
public final class ModelQuestions {
    private static final Set<Stage> STAGES = Set.of(Stage.LOGICAL, Stage.SCAN);

    private final SiteGroups groups;
    private final CallSite origin;
    private final RewriteRules rules;
    private final Set<Bound> premises = new LinkedHashSet<>();
    private final Map<LogisticModel, Rewritten> rewritten = new HashMap<>();
    private final Set<List<Object>> covered = new HashSet<>();
    private final LogisticModel model;

    /** The same model, over every row in which the script's spelling limits the score. */
    private LogisticModel limited;

    private boolean hasLoss;
    private boolean binaryLabel;
    private double mostScore = Double.POSITIVE_INFINITY;

    private record Rewritten(LogisticModel model, List<Bound> premises) {}

    public ModelQuestions(LogisticModel written, CallSite origin, SiteGroups groups) {
        this.groups = groups;
        this.origin = origin;
        this.rules = new RewriteRules(RowTraits.memo(), groups, Rounding.NONE);
        this.model = rewrite(written);
        this.limited = model;
    }

    public ModelQuestions about(LogisticModel other) {
        return new ModelQuestions(other, origin, groups);
    }

    private LogisticModel rewrite(LogisticModel written) {
        Rewritten plain = withMasksMoved(written);
        premises.addAll(plain.premises);
        return plain.model;
    }

    /** Into the cohort, so that all ways to write them give one model. */
    private Rewritten withMasksMoved(LogisticModel written) {
        return rewritten.computeIfAbsent(written, _ -> {
            List<Bound> needed = new ArrayList<>();
            Cohort cohort = rules.apply(Stage.LOGICAL, written.someGradient(), needed::add)
                    .cohort();
            return new Rewritten(written.over(cohort, value -> rules.apply(STAGES, cohort, value)), needed);
        });
    }

    public boolean isOfTheModel(LogisticAggregate aggregate) {
        return withMasksMoved(modelOf(aggregate)).model.equals(model);
    }

    /** A cohort names the dataset of its first operand, so {@code y * log(p)} and {@code t(X) %*% r} name two with the same rows. */
    private LogisticModel modelOf(LogisticAggregate aggregate) {
        Cohort rows =
                new Cohort(model.cohort().base(), aggregate.model().cohort().filters());
        return aggregate.model().over(rows, value -> value);
    }

    /** Makes the questions cover the aggregate too. Returns false if it is of another model, or of several groups of sites. */
    public boolean cover(LogisticAggregate aggregate) {
        LogisticModel written = modelOf(aggregate);
        if (!rewrite(written).equals(model)) {
            return false;
        }
        if (!covered.add(kindOf(aggregate))) {
            return true;
        }
        hasLoss |= aggregate.isLoss();
        binaryLabel |= aggregate.binaryLabel();
        mostScore = Math.min(mostScore, aggregate.mostScore());
        // Zero times an overflow is NaN, so rows that only a weight leaves out must keep to the limit too.
        if (Double.isFinite(aggregate.mostScore())
                && !written.cohort().equals(model.cohort())
                && (written.hasOffset()
                        || !rewrite(written.unweighted()).cohort().equals(model.cohort()))) {
            if (!limited.equals(model) && !limited.equals(written)) {
                return false;
            }
            limited = written;
        }
        if ((aggregate.isLoss() && !weighsOnlyTheCohort(written)) || (hasLoss && !weighsOnlyTheCohort(limited))) {
            return false;
        }
        return groups.together(RowExpr.datasetsOf(Stream.concat(
                        model.cohort().filters().stream(),
                        Stream.of(model.design(), model.label(), model.weight(), model.offset()))
                .toList()));
    }

    /** A row that a mask has zeroed in the design adds nothing to a gradient, but log(2) to a loss. */
    private boolean weighsOnlyTheCohort(LogisticModel written) {
        return rules.apply(Stage.LOGICAL, written.someTotal(), _ -> {}).cohort().equals(model.cohort());
    }

    public boolean covers(LogisticAggregate aggregate) {
        return covered.contains(kindOf(aggregate));
    }

    /** All of an aggregate that the questions depend on. */
    public static List<Object> kindOf(LogisticAggregate aggregate) {
        return List.of(aggregate.model(), aggregate.isLoss(), aggregate.binaryLabel(), aggregate.mostScore());
    }

    public double mostScore() {
        return mostScore;
    }

    /** Counts of the rows that keep to what moving the masks took for granted. */
    public List<Question> premises() {
        Cohort all = Cohort.allOf(model.cohort().base());
        return premises.stream().map(bound -> ask(bound.count(all))).toList();
    }

    public boolean confirms(Matrix count) {
        return Bound.isConfirmedBy(count, groups.of(model.cohort().base()).rows());
    }

    public Question curvature(boolean weighted) {
        return ask(new Fragment.Curvature(model.cohort(), model.design(), weighted ? model.weight() : RowExpr.ONE));
    }

    /** The weighted X'X of the design with a last column of ones. */
    public Optional<TableProduct> moments() {
        RowExpr columns = RowExpr.concat(List.of(model.design(), RowExpr.ONE));
        RowExpr weighted =
                model.weight().equals(RowExpr.ONE) ? columns : columns.zip(BinaryOp.MULTIPLY, model.weight());
        return TableProduct.of(new Fragment.Cross(model.cohort(), columns, weighted), groups);
    }

    /** Gradients for a guess, which the script never sees. */
    public Question forGuess(PathPoints points) {
        return path(model, points, new PathTerms(false, binaryLabel, mostScore, 0, 0));
    }

    /** The replies for the script. */
    public Question forScript(PathPoints points, double misfit, double steadyRatio) {
        return path(limited, points, new PathTerms(hasLoss, binaryLabel, mostScore, misfit, steadyRatio));
    }

    /** One of each kind, for an approval. It binds neither the points of a path nor its terms. */
    public List<Fragment> examples() {
        PathPoints anywhere = new PathPoints(Matrix.filled(model.design().cols(), 1, 0));
        Stream<Question> own =
                Stream.of(curvature(true), curvature(false), forGuess(anywhere), forScript(anywhere, 0, 0));
        return Stream.<Fragment>concat(
                        Stream.concat(premises().stream(), own).map(Question::fragment),
                        moments().stream().flatMap(product -> product.tables().stream()))
                .toList();
    }

    private Question path(LogisticModel rows, PathPoints points, PathTerms terms) {
        return ask(new Fragment.LogisticPath(
                rows.cohort(), rows.design(), rows.label(), rows.weight(), rows.offset(), points, terms));
    }

    public Question ask(Fragment fragment) {
        Fragment local = groups.localize(fragment).orElseThrow();
        return new Question(local, groups.mapOf(local).getFirst().sites(), origin);
    }
}
