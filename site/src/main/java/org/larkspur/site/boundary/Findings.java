package org.larkspur.site.boundary;

import java.util.List;
import java.util.SortedMap;

/**
 * What an audit found.
 *
 * @param site empty if no line was readable
 * @param anchor the line up to which an outside record vouches for the log, or 0
 * @param problems the first few of {@code problemCount}
 * @param refusals how often the site refused, by reason
 */
public record Findings(
        String site,
        LogHead head,
        long anchor,
        long problemCount,
        List<Problem> problems,
        Received total,
        SortedMap<String, Received> byRecipient,
        SortedMap<String, Received> byAnalyst,
        List<Job> jobs,
        SortedMap<String, Long> refusals) {

    public record Problem(String place, String what) {}

    public record Job(String analyst, String job, Received received) {}

    public boolean clean() {
        return problemCount == 0;
    }
}
