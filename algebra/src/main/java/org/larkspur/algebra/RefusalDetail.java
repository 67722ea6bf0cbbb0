package org.larkspur.algebra;

import java.util.List;

/**
 * A site's refusal, for programs.
 *
 * @param columns those that are refused even when they are asked for alone; empty if none was found
 */
public record RefusalDetail(String rule, String site, List<Culprit> columns) {
    /** @param level null unless the script singles one out */
    public record Culprit(String dataset, String column, String level) {
        @Override
        public String toString() {
            return (level == null ? "" : "level '" + level + "' of ") + "column '" + column + "' of '" + dataset + "'";
        }
    }
}
