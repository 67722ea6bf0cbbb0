package org.larkspur.accuracy.loops;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.accuracy.Asker;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.ReplySource;
import org.larkspur.accuracy.Round;
import org.larkspur.accuracy.proof.Curvature;
import org.larkspur.accuracy.proof.HeldOutLoss;
import org.larkspur.accuracy.proof.Unproved;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.guess.RowMoments;
import org.larkspur.language.Progress;
import org.larkspur.planner.ModelQuestions;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;
import org.larkspur.planner.linear.TableProduct;
import org.larkspur.planner.loops.LogisticAggregate;

/** A proven loop's round trips. Any refusal leaves it {@link Unproved}, so that the stepped script meets that in its own place. */
final class LoopSites {
    static final int MOST_OTHER_ROUNDS = 64;
    static final String MANY_TRIPS = "the script makes many other round trips";
    private static final String REFUSED = "a site has refused what its proof asks";

    private final ModelQuestions questions;
    private final ReplySource source;

    /** @param moments for the guess, which need not be right */
    record Survey(Curvature curvature, RowMoments moments) {}

    LoopSites(ModelQuestions questions, ReplySource source) {
        this.questions = questions;
        this.source = source;
    }

    /** The first point shares the trip, and waits in the log. */
    Survey survey(Matrix start) {
        Optional<TableProduct> product = questions.moments();
        List<Question> tables = product.stream()
                .flatMap(found -> found.tables().stream())
                .map(questions::ask)
                .toList();
        List<Reply> replies = withCurvature(questions.forGuess(new PathPoints(start)), tables);
        Curvature curvature = curvatureIn(replies);
        List<MomentTable> moments = replies.stream()
                .flatMap(reply -> reply instanceof Reply.Table table ? Stream.of(table.moments()) : Stream.empty())
                .toList();
        Matrix gram = product.filter(_ -> moments.size() == tables.size())
                .map(found -> found.cells(moments))
                .orElseGet(() -> Matrix.filled(start.rows() + 1, start.rows() + 1, Double.NaN));
        return new Survey(curvature, momentsOf(gram, curvature));
    }

    HeldOutLoss heldOut(LogisticAggregate loss, Matrix point) {
        PathPoints points = new PathPoints(point);
        List<Reply> replies = withCurvature(questions.forScript(points, 0, 0), List.of());
        SitePath found = new SitePath(points, List.of(0), cellsOf(replies.get(2)), 0);
        return new HeldOutLoss(loss, curvatureIn(replies), found.gradient(0), found.loss(0, point));
    }

    /** The path's reply is the third. */
    private List<Reply> withCurvature(Question path, List<Question> tables) {
        List<Question> premises = questions.premises();
        List<Question> bounds = List.of(questions.curvature(true), questions.curvature(false), path);
        List<Reply> replies = ask(
                source,
                Stream.of(bounds, premises, tables).flatMap(List::stream).toList());
        for (Reply count : replies.subList(bounds.size(), bounds.size() + premises.size())) {
            Unproved.unless(questions.confirms(cellsOf(count)), "rows outside its mask are not finite");
        }
        return replies;
    }

    private static Curvature curvatureIn(List<Reply> replies) {
        double[] weighted = cellsOf(replies.get(0)).values();
        return new Curvature(
                weighted[0],
                weighted[1],
                weighted[2],
                Math.sqrt(cellsOf(replies.get(1)).get(0, 1)));
    }

    /** @param gram has a last column of ones */
    private static RowMoments momentsOf(Matrix gram, Curvature curvature) {
        int ones = gram.cols() - 1;
        double weight = gram.get(ones, ones) > 0 ? gram.get(ones, ones) : curvature.weight();
        double[] mean = new double[ones];
        Arrays.setAll(mean, col -> gram.get(ones, col) / weight);
        return new RowMoments(
                weight,
                mean,
                Cellwise.tabulate(ones, ones, (row, col) -> gram.get(row, col) / weight - mean[row] * mean[col]));
    }

    /** For a guess. Both matrices have a row for each point. */
    Matrix gradients(Matrix points) {
        Matrix cells = valueOf(questions.forGuess(new PathPoints(points.transpose())));
        return Cellwise.tabulate(points.rows(), points.cols(), cells::get);
    }

    SitePath evaluate(PathPoints points, List<Integer> order, double misfit, double steadyRatio) {
        return new SitePath(points, order, valueOf(questions.forScript(points, misfit, steadyRatio)), misfit);
    }

    private Matrix valueOf(Question question) {
        return cellsOf(ask(source, List.of(question)).getFirst());
    }

    private static Matrix cellsOf(Reply reply) {
        if (reply instanceof Reply.Value(Matrix cells, Optional<Matrix> _)) {
            Unproved.unless(Arrays.stream(cells.values()).allMatch(Double::isFinite), "its sums are not finite");
            return cells;
        }
        throw new Unproved(
                REFUSED + (reply instanceof Reply.Refused(LarkspurException why) ? " (" + why.getMessage() + ")" : ""));
    }

    /** Answers a run's aggregates by its plan, to its end. */
    static Progress.Finished finish(PlannedRun run, ReplySource source, int mostRounds) {
        for (int rounds = 0; !run.questions().isEmpty(); rounds++) {
            Unproved.unless(rounds < mostRounds, MANY_TRIPS);
            Unproved.unless(run.answer(ask(source, run.questions())).isEmpty(), "a premise of the plan has failed");
        }
        return run.result();
    }

    private static List<Reply> ask(ReplySource source, List<Question> some) {
        List<Round.Request> requests = some.stream()
                .map(question -> new Round.Request(question, Asker.OWN))
                .toList();
        try {
            return source.answer(new Round(requests, List::of)).stream()
                    .map(Combined::reply)
                    .toList();
        } catch (InterruptedException e) {
            throw new Interrupted(e);
        }
    }

    /** Carries an interruption out through the script that is waiting for a reply. */
    static final class Interrupted extends RuntimeException {
        Interrupted(InterruptedException cause) {
            super(cause);
        }
    }
}
