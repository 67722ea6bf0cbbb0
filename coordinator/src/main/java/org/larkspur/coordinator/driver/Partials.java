package org.larkspur.coordinator.driver;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.sums.CellSum;
import org.larkspur.coordinator.sums.NoisyCells;
import org.larkspur.coordinator.sums.TableSum;
import org.larkspur.kernels.dense.Cellwise;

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

    CellSum cellSum() {
        if (answers.getFirst() instanceof CellSum sum) {
            requireOfAllSites(sum.sites());
            return sum;
        }
        CellSum sum = new CellSum(fragment);
        IntStream.range(0, sites.size())
                .forEach(i -> sum.add(
                        sites.get(i),
                        answers.get(i) instanceof NoisyCells noisy ? noisy.cells() : (Cells) answers.get(i)));
        return sum;
    }

    /** Of the noise in their sum, if it is a joined one. */
    Optional<Matrix> variances() {
        return answers.stream()
                .filter(NoisyCells.class::isInstance)
                .map(answer -> ((NoisyCells) answer).variances())
                .reduce((one, other) -> Cellwise.zip(BinaryOp.ADD, one, other));
    }

    TableSum tableSum() {
        if (answers.getFirst() instanceof TableSum sum) {
            requireOfAllSites(sum.sites());
            return sum;
        }
        TableSum sum = new TableSum((Fragment.Moments) fragment);
        IntStream.range(0, sites.size()).forEach(i -> sum.add(sites.get(i), i, (MomentTable) answers.get(i)));
        return sum;
    }

    private void requireOfAllSites(Set<SiteId> added) {
        if (!added.equals(Set.copyOf(sites)) || answers.stream().distinct().count() > 1) {
            throw new IllegalStateException("a sum over " + added + " was taken for one over " + sites);
        }
    }
}
