package org.larkspur.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;
import org.larkspur.planner.physical.CallSite;

class ReplyLogTest {
    private final List<Question> reachedTheSource = new ArrayList<>();

    /** Each reply is a new number, so a question that is asked twice shows. */
    private final ReplySource counting = round -> round.requests().stream()
            .<Combined>map(request -> {
                reachedTheSource.add(request.question());
                return new Combined.Exact(new Reply.Value(Matrix.scalar(reachedTheSource.size())));
            })
            .toList();

    @Test
    void onlyWhatIsNewReachesTheSource() throws InterruptedException {
        ReplyLog log = new ReplyLog(counting, 1 << 20);
        assertThat(ask(log, sumOf(1), sumOf(2))).containsExactly(1.0, 2.0);
        assertThat(ask(log, sumOf(3), sumOf(1))).containsExactly(3.0, 1.0);
        assertThat(reachedTheSource).hasSize(3);
    }

    @Test
    void aFullLogKeepsItsOldestEntries() throws InterruptedException {
        ReplyLog log = new ReplyLog(counting, 100);
        ask(log, sumOf(1), sumOf(2));
        assertThat(ask(log, sumOf(1), sumOf(2))).containsExactly(1.0, 3.0);
    }

    @Test
    void andThoseOfTheFirstTwoPerturbedRunsWhichCloseCallsRepeat() throws InterruptedException {
        ReplyLog log = new ReplyLog(counting, 100);
        ask(log, sumOf(1));
        ask(log, new Asker.Perturbed(2), sumOf(2));
        ask(log, new Asker.Perturbed(1), sumOf(3));
        assertThat(ask(log, new Asker.Perturbed(4), sumOf(2), sumOf(3))).containsExactly(4.0, 3.0);
    }

    private static Question sumOf(double constant) {
        Fragment sum = new Fragment.Sums(new Cohort(new DatasetName("loans"), List.of()), RowExpr.constant(constant));
        return new Question(sum, List.of(new SiteId("north")), CallSite.of(1, sum));
    }

    private static List<Double> ask(ReplySource source, Question... questions) throws InterruptedException {
        return ask(source, Asker.OWN, questions);
    }

    private static List<Double> ask(ReplySource source, Asker asker, Question... questions)
            throws InterruptedException {
        List<Round.Request> requests = Arrays.stream(questions)
                .map(question -> new Round.Request(question, asker))
                .toList();
        return source.answer(new Round(requests, List::of)).stream()
                .map(combined -> ((Reply.Value) combined.reply()).cells().get(0, 0))
                .toList();
    }
}
