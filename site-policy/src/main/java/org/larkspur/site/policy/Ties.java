package org.larkspur.site.policy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.Perturbation;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.filter.Exemptions;

/**
 * Looks for the rows that rounding could put on either side of a threshold. The accuracy check asks for each sum twice, rounded
 * differently, so two lawful sums would differ by just those rows.
 */
final class Ties {
    private static final Perturbation ONE_WAY = new Perturbation(0, true, true);

    private Ties() {}

    /** One for each step at which a rounded value meets a jump. */
    static List<Probe> probesFor(Fragment fragment) {
        List<RowExpr> tests = RowExpr.inputsFirst(fragment.roots()).stream()
                .filter(Ties::jumps)
                .toList();
        List<RowExpr> steps = RowExpr.inputsFirst(Stream.concat(tests.stream(), fragment.cohort().filters().stream())
                .toList());
        if (tests.isEmpty() || Bound.countedBy(fragment).isPresent()) {
            return List.of();
        }
        Map<RowExpr, RowExpr> some = rounded(steps, ONE_WAY);
        if (tests.stream().allMatch(test -> test.equals(some.getOrDefault(test, test)))) {
            return List.of();
        }
        Map<RowExpr, RowExpr> others = rounded(steps, ONE_WAY.mirrored());
        Set<RowExpr> joints = Exemptions.jointsIn(fragment.operands());
        Cohort certain = new Cohort(
                fragment.cohort().base(),
                fragment.cohort().filters().stream()
                        .filter(filter -> filter.equals(some.get(filter)))
                        .toList());
        return steps.stream()
                .filter(step -> jumps(step) && !joints.contains(step) && !step.equals(some.getOrDefault(step, step)))
                .map(step -> some.get(step)
                        .zip(BinaryOp.SUBTRACT, others.get(step))
                        .map(UnaryOp.ABS)
                        .zip(BinaryOp.GREATER, RowExpr.constant(0.5)))
                .map(tied -> new Probe(new Fragment.Sums(certain, tied), 0, Refusal.ROUNDING_DECIDES))
                .toList();
    }

    /** Leaves out what rests on a value whose recipe is forgotten. */
    private static Map<RowExpr, RowExpr> rounded(List<RowExpr> steps, Perturbation how) {
        Map<RowExpr, RowExpr> forms = new HashMap<>();
        for (RowExpr step : steps) {
            if (!(step.op() instanceof RowOp.Recall) && step.inputs().stream().allMatch(forms::containsKey)) {
                List<RowExpr> inputs = step.inputs().stream().map(forms::get).toList();
                // Rounding seldom moves a value onto another, so one of the two forms takes nearly equal values for
                // equal.
                boolean equates = how.equals(ONE_WAY)
                        && step.op() instanceof RowOp.Binary(BinaryOp function)
                        && function.equates()
                        && !inputs.equals(step.inputs());
                forms.put(
                        step,
                        equates || Perturbation.rounds(step)
                                ? RowExpr.of(new RowOp.Perturbed(step.op(), how), inputs)
                                : step.with(inputs));
            }
        }
        return forms;
    }

    private static boolean jumps(RowExpr step) {
        boolean jumps = switch (step.op()) {
            case RowOp.Unary(UnaryOp function) -> function.jumps() && function != UnaryOp.SQRT && !function.isLogical();
            case RowOp.Binary(BinaryOp function) -> function.jumps();
            default -> false;
        };
        return jumps
                && step.inputs().stream()
                        .anyMatch(input -> input.variesByRow() && !input.op().isLogical());
    }
}
