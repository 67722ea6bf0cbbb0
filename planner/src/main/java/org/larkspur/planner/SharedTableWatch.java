package org.larkspur.planner;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.planner.cost.CallSite;
import org.larkspur.planner.cost.Conditions;

/**
 * Notices that other jobs have asked for a table since the plan was made. In a burst, a model that only wants means and
 * deviations can then read them off its neighbours' X'X. A script and its twins share one verdict for each call site,
 * since they would otherwise fall out of step.
 */
final class SharedTableWatch {
    private final Conditions conditions;
    private final Map<CallSite, Boolean> verdicts = new HashMap<>();

    SharedTableWatch(Conditions conditions) {
        this.conditions = conditions;
    }

    boolean at(CallSite origin, Supplier<List<Fragment.Moments>> tables) {
        return verdicts.computeIfAbsent(origin, _ -> tables.get().stream().allMatch(conditions::shares));
    }
}
