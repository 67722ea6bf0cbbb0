package org.larkspur.accuracy.fit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.larkspur.accuracy.Asker;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.ReplySource;
import org.larkspur.accuracy.Round;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;
import org.larkspur.planner.masked.JoinedSum;
import org.larkspur.planner.rewrite.SiteGroups;

/**
 * Answers each {@link Fragment.LogitFit} by asking its source for gradients, and passes all else on. A fit is made once. A
 * perturbed run is given the same coefficients, moved by about the error that the fit's noise can leave.
 */
public final class FitReplies implements ReplySource {
    private final SiteGroups groups;
    private final ReplySource source;
    private final Map<Lineage, Combined> fits = new HashMap<>();

    public FitReplies(SiteGroups groups, ReplySource source) {
        this.groups = groups;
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
        JoinedSum joined = JoinedSum.of(fit, groups).orElseThrow();
        try {
            return new JoinedFitting(fit, joined.lenders(), sum -> {
                        List<SiteId> sites = groups.together(RowExpr.datasetsOf(sum.roots()))
                                ? joined.rows().callers().sites()
                                : asked.sites();
                        Question question = new Question(sum, sites, asked.origin());
                        Combined reply = source.answer(
                                        new Round(List.of(new Round.Request(question, Asker.OWN)), round.liveRows()))
                                .getFirst();
                        if (reply.reply() instanceof Reply.Value value) {
                            Matrix none = Matrix.filled(
                                    value.cells().rows(), value.cells().cols(), 0);
                            return new NoisySum(
                                    value.cells(),
                                    reply instanceof Combined.Summed summed
                                            ? summed.variances().orElse(none)
                                            : none);
                        }
                        throw new JoinedFitting.Refused(reply);
                    })
                    .run();
        } catch (JoinedFitting.Refused refused) {
            return refused.reply;
        }
    }
}
