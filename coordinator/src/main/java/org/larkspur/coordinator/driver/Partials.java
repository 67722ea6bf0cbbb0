package org.larkspur.coordinator.driver;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.SiteId;

/** One answer from each of some sites to one fragment, all from one try of one step. */
record Partials(Fragment fragment, List<SiteId> sites, List<Answer> answers) {
    /** A site that refuses fails the aggregate: leaving it out would give a wrong answer. */
    Optional<LarkspurException> refusal() {
        // A job goes on without a check of ranges that a site would not make, but not past one that another has failed.
        int first = Math.max(0, answers.indexOf(Refusal.ROUNDING_DECIDES));
        for (int i = first; i < answers.size(); i++) {
            if (answers.get(i) instanceof Refusal refusal) {
                return Optional.of(refusal.by(IntStream.range(i, answers.size())
                        .filter(other -> answers.get(other) == refusal)
                        .mapToObj(sites::get)
                        .toList()));
            }
        }
        return Optional.empty();
    }

    List<Matrix> cells() {
        return answers.stream().map(answer -> ((Cells) answer).values()).toList();
    }

    /** The likely sizes of the sums that cancelled within a site, from the sites that had any. */
    List<Matrix> cancelled() {
        return answers.stream()
                .flatMap(answer -> ((Cells) answer).cancelled().stream())
                .toList();
    }

    List<MomentTable> tables() {
        return answers.stream().map(MomentTable.class::cast).toList();
    }
}
