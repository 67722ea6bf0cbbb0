package org.larkspur.algebra;

import java.util.List;
import java.util.stream.Stream;

/**
 * A site's refusal, for programs.
 *
 * @param otherSites those that refused the same by the same rule
 * @param canLeaveOut false if the job is known not to run without all those sites either, as when too few lenders would be left
 * @param columns those that are refused even when they are asked for alone; empty if none was found
 */
public record RefusalDetail(
        String rule, String site, List<String> otherSites, boolean canLeaveOut, List<Culprit> columns) {
    public RefusalDetail {
        otherSites = otherSites == null ? List.of() : List.copyOf(otherSites);
    }

    public List<String> allSites() {
        return Stream.concat(Stream.of(site), otherSites.stream()).sorted().toList();
    }

    /** @param level null unless the script singles one out */
    public record Culprit(String dataset, String column, String level) {
        @Override
        public String toString() {
            return (level == null ? "" : "level '" + level + "' of ") + "column '" + column + "' of '" + dataset + "'";
        }
    }
}
