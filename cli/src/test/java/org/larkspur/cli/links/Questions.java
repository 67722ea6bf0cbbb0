package org.larkspur.cli.links;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.coordinator.federation.Federation;

/** What the tests ask of the sites. */
final class Questions {
    static final DatasetName LOANS = new DatasetName("loans");
    static final DatasetName BUREAU = new DatasetName("bureau");
    static final RowExpr X = RowExpr.source(LOANS, TestSite.COLS);
    static final Fragment.Moments MOMENTS = new Fragment.Moments(Cohort.allOf(LOANS), X, X, RowExpr.ONE);
    static final Submission SUBMISSION =
            new Submission(new AnalystId("ada"), "print(1)", new TreeMap<>(Map.of("reg", 0.5)));

    private Questions() {}

    static AttemptId attempt(String job) {
        return new AttemptId(new JobId(job), 1);
    }

    static Work sums(RowExpr input, RowExpr... retained) {
        DatasetName base = input.datasets().stream().findAny().orElse(LOANS);
        return new Work(
                List.of(new Fragment.Sums(Cohort.allOf(base), input)),
                Stream.of(retained).map(RowExpr::lineage).collect(Collectors.toSet()));
    }

    static Work firstColumnOf(DatasetName dataset) {
        return sums(RowExpr.source(dataset, TestSite.COLS).select(0));
    }

    /** The same sum through a product, as in any loop. A site remembers a plain sum, and would not scan for it again. */
    static Work scoreOf(DatasetName dataset) {
        return sums(RowExpr.source(dataset, TestSite.COLS).select(0).times(Matrix.scalar(1)));
    }

    /** Each site's answer to the work's first fragment, in the order of their names. */
    static List<Answer> ask(Federation federation, Work work) throws InterruptedException {
        Map<SiteId, Work> all = new HashMap<>();
        federation.versions().keySet().forEach(site -> all.put(site, work));
        return federation.exchange(all).values().stream().map(List::getFirst).toList();
    }

    static Answer scalar(double value) {
        return new Cells(Matrix.scalar(value));
    }
}
