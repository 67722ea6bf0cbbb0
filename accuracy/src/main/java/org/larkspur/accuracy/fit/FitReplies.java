package org.larkspur.accuracy.fit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.larkspur.accuracy.Asker;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.ReplySource;
import org.larkspur.accuracy.Round;
import org.larkspur.accuracy.Total;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;

/**
 * Answers each {@link Fragment.LogitFit} by asking its source for gradients, and passes all else on. A fit is made once. A
 * perturbed run is given the same coefficients, moved by about the distance between the ends of the search's two descents.
 */
public final class FitReplies implements ReplySource {
    /** A perturbed run moves a cell by one to two last places of its magnitude. */
    private static final double MOVE_OF_A_UNIT = 1.5 * Math.ulp(1.0);

    /** Carries a gradient's refusal out of the search. */
    private static final class Refused extends RuntimeException {
        private final transient Combined reply;

        Refused(Combined reply) {
            super(null, null, false, false);
            this.reply = reply;
        }
    }

    private final ReplySource source;
    private final Map<Lineage, Combined> fits = new HashMap<>();

    public FitReplies(ReplySource source) {
        this.source = source;
    }

    @Override
    public List<Combined> answer(Round round) throws InterruptedException {
        Iterator<Combined> others = source.answer(
                        round.without(request -> request.question().fragment() instanceof Fragment.LogitFit))
                .iterator();
        List<Combined> replies = new ArrayList<>();
        for (Round.Request request : round.requests()) {
            if (request.question().fragment() instanceof Fragment.LogitFit fit) {
                if (!fits.containsKey(fit.lineage())) {
                    fits.put(fit.lineage(), fitted(fit, request.question(), round));
                }
                replies.add(fits.get(fit.lineage()));
            } else {
                replies.add(others.next());
            }
        }
        return replies;
    }

    private Combined fitted(Fragment.LogitFit fit, Question asked, Round round) throws InterruptedException {
        try {
            LogitSearch.Ends ends = new LogitSearch(fit, point -> {
                        Question gradient = new Question(
                                fit.gradientAt(Matrix.column(point)).fragment(), asked.sites(), asked.origin());
                        Combined reply = source.answer(
                                        new Round(List.of(new Round.Request(gradient, Asker.OWN)), round.liveRows()))
                                .getFirst();
                        if (reply.reply() instanceof Reply.Value value) {
                            return value.cells().values();
                        }
                        throw new Refused(reply);
                    })
                    .run();
            return replyOf(ends);
        } catch (Refused refused) {
            return refused.reply;
        }
    }

    /** A cell's two ends may lie together by chance, so each is taken to err by the mean distance too. */
    private static Combined replyOf(LogitSearch.Ends ends) {
        int size = ends.second().length;
        double[] apart = new double[size];
        Arrays.setAll(apart, i -> ends.second()[i] - ends.first()[i]);
        double distance = LogitSearch.norm(apart);
        double[] cells = Arrays.copyOf(ends.second(), size + 2);
        double[] magnitudes = new double[cells.length];
        for (int i = 0; i < size; i++) {
            double error = Math.sqrt((apart[i] * apart[i] + distance * distance / size) / 2);
            magnitudes[i] = Math.abs(cells[i]) + error / MOVE_OF_A_UNIT;
        }
        cells[size] = distance / Math.max(LogitSearch.norm(ends.second()), Double.MIN_NORMAL);
        cells[size + 1] = ends.gradients();
        return new Combined.Summed(new Total(Matrix.column(cells), magnitudes));
    }
}
