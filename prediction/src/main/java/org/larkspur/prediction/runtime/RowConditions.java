package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import org.larkspur.accuracy.Combined;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;
import org.larkspur.prediction.model.ScoreAggregate;

/** Conditions that every row must meet. The sites count the rows that break one, and only a count of none will do. */
final class RowConditions {
    /** Keeps the recipe of one count short. */
    private static final int MOST_IN_ONE_COUNT = 48;

    private final Map<Cohort, Set<RowExpr>> conditions = new LinkedHashMap<>();
    private final Map<Cohort, ScoreAggregate> askers = new HashMap<>();

    /** Asks the sites whether the survey of its link speaks for each of the points. */
    static boolean holdAt(List<AggregateModel.Point> points, SiteTrips trips) throws InterruptedException {
        RowConditions conditions = new RowConditions();
        points.forEach(conditions::add);
        return points.isEmpty() || hold(trips.ask(conditions.questions()));
    }

    /** That the survey of its link speaks for the point. */
    void add(AggregateModel.Point point) {
        point.model().conditions(point).forEach(condition -> add(point.model(), condition));
    }

    void add(AggregateModel model, RowExpr condition) {
        conditions
                .computeIfAbsent(model.aggregate.cohort(), _ -> new LinkedHashSet<>())
                .add(condition);
        askers.putIfAbsent(model.aggregate.cohort(), model.aggregate);
    }

    List<Question> questions() {
        List<Question> questions = new ArrayList<>();
        conditions.forEach((cohort, all) -> all.stream()
                .gather(Gatherers.windowFixed(MOST_IN_ONE_COUNT))
                .forEach(some -> {
                    RowExpr meetsAll = some.stream()
                            .reduce((one, other) -> one.zip(BinaryOp.AND, other))
                            .orElseThrow();
                    questions.add(askers.get(cohort).ask(new Fragment.Sums(cohort, meetsAll.map(UnaryOp.NOT))));
                }));
        return questions;
    }

    /** A refusal confirms nothing: the rows that break a condition may be too few to count. */
    static boolean hold(List<Combined> counts) {
        return counts.stream()
                .allMatch(count -> count.reply() instanceof Reply.Value(Matrix rows) && rows.get(0, 0) == 0);
    }
}
