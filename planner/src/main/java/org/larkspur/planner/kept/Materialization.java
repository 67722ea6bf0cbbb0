package org.larkspur.planner.kept;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.larkspur.planner.rewrite.Stage;

/**
 * A plan's choice for each row-length value. A value is known by the line that makes it, which is the same in every
 * iteration.
 *
 * @param fuses whether sums of products are fused, and so never exist between passes
 * @param otherwise for the values of lines that the rehearsal did not see carried
 */
public record Materialization(
        boolean fuses, Map<Integer, MaterializationPolicy> byLine, MaterializationPolicy otherwise) {
    public static Materialization uniform(MaterializationPolicy policy) {
        return new Materialization(policy == MaterializationPolicy.FUSE, Map.of(), policy);
    }

    /** Once a value is recomputed, keeping what is derived from it would only take up the memory that was to be saved. */
    public MaterializationPolicy at(int line) {
        return byLine.getOrDefault(line, recomputes() ? MaterializationPolicy.RECOMPUTE : otherwise);
    }

    public boolean recomputes() {
        return otherwise == MaterializationPolicy.RECOMPUTE || byLine.containsValue(MaterializationPolicy.RECOMPUTE);
    }

    public Materialization with(Collection<Integer> lines, MaterializationPolicy policy) {
        Map<Integer, MaterializationPolicy> changed = new HashMap<>(byLine);
        lines.forEach(line -> changed.put(line, policy));
        return new Materialization(fuses, changed, otherwise);
    }

    public Materialization fusing(boolean fused) {
        return new Materialization(fused, byLine, otherwise);
    }

    /** Those of the allowed stages of rewrites that a plan with this choice uses. */
    public Set<Stage> stagesAmong(Set<Stage> allowed) {
        return allowed.stream().filter(stage -> fuses || stage != Stage.FUSION).collect(Collectors.toSet());
    }
}
