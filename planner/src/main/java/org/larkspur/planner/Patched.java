package org.larkspur.planner;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.planner.cost.CallSite;
import org.larkspur.planner.linear.GramTable;
import org.larkspur.planner.linear.Patch;

/**
 * The last route for an aggregate that no site could compute from its own rows, when a table that it needs lacks a cell.
 * The blocks of such tables go to their own sites, and the rest still comes from the centre.
 */
record Patched(Route.Central central, List<GramTable> tables, List<Patch> patches, List<Question> questions)
        implements Route {
    /** Empty if the demand has been refused instead. */
    static Optional<Route> of(Route.Central central, Lowering lowering, CallSite origin) {
        Optional<LarkspurException> refusal = central.order().refusal();
        List<GramTable> tables = central.order().tables();
        List<Patch> patches =
                refusal.isPresent() ? List.of() : central.bilinear().patches(tables);
        // A masked product lacks no cell, so a block of one is NaN only if the model is.
        if (patches.isEmpty() || !patches.stream().allMatch(patch -> lowering.isLocal(patch.fragment()))) {
            central.demand().refuse(refusal.orElseGet(Patched::cancellation));
            return Optional.empty();
        }
        List<Question> questions = patches.stream()
                .map(patch -> lowering.localQuestion(patch.fragment(), origin))
                .toList();
        List<GramTable> whole = new ArrayList<>(tables);
        patches.reversed().forEach(patch -> whole.remove(patch.block()));
        return Optional.of(new Patched(central, whole, patches, questions));
    }

    @Override
    public Optional<Route> settle(List<Reply> replies) {
        Map<Patch, Matrix> values = new HashMap<>();
        for (int i = 0; i < patches.size(); i++) {
            if (replies.get(i) instanceof Reply.Refused(LarkspurException reason)) {
                central.demand().refuse(reason);
                return Optional.empty();
            }
            values.put(patches.get(i), ((Reply.Value) replies.get(i)).cells());
        }
        central.bilinear()
                .evaluate(tables, values)
                .ifPresentOrElse(central::supplyRounded, () -> central.demand().refuse(cancellation()));
        return Optional.empty();
    }

    private static LarkspurException cancellation() {
        return new LarkspurException(
                ErrorCode.NUMERICALLY_UNSTABLE,
                "this aggregate over several sites' columns is not finite, or too many of its digits cancel",
                "Centre the columns, replace missing values, and do not square the residuals of a near-perfect fit.");
    }
}
