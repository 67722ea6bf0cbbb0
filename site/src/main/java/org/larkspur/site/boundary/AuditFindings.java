package org.larkspur.site.boundary;

import java.util.List;
import java.util.SortedMap;
import org.larkspur.algebra.approval.Subject;

/**
 * What an audit found.
 *
 * @param site empty if no line was readable
 * @param anchor the line up to which an outside record vouches for the log, or 0
 * @param problems the first few of {@code problemCount}
 * @param byPolicy the aggregates and masked rows, by the scripts that the site admitted at the time
 * @param scripts for the hash of each script, the number of the first line that holds its text
 * @param refusals how often the site refused, by reason
 * @param refusedAnalysts the most often refused first
 * @param rangesConfirmed the aggregates that passed a check of ranges
 * @param outcomeCounts the aggregates that count a declared outcome by group
 * @param borrowers the lines that tell another site of single people, by that site and then by their form
 */
public record AuditFindings(
        String site,
        LogHead head,
        long anchor,
        long problemCount,
        List<Problem> problems,
        ReceiptTotals total,
        SortedMap<String, ReceiptTotals> byRecipient,
        SortedMap<String, ReceiptTotals> byAnalyst,
        SortedMap<ScriptPolicy, ReceiptTotals> byPolicy,
        List<Job> jobs,
        SortedMap<String, Long> scripts,
        SortedMap<String, Long> refusals,
        List<RefusedAnalyst> refusedAnalysts,
        long rangesConfirmed,
        ReceiptTotals outcomeCounts,
        SortedMap<String, SortedMap<String, ReceiptTotals>> borrowers) {

    public record Problem(String place, String what) {}

    /**
     * @param policy the weakest under which the site served it
     * @param scripts one, unless the log does not say or a coordinator has used the job's name for several
     */
    public record Job(String analyst, String job, ReceiptTotals received, ScriptPolicy policy, List<Subject> scripts) {}

    /**
     * A refusal tells something of a few rows, and a run of them can find one borrower's value. A job need not fail to
     * learn of one: it may take another plan, and then its count of round trips tells.
     *
     * @param refusals with the tables of which cells were withheld
     * @param jobs those that met any
     * @param jobsThatWentOn those of them that took further steps, and so may have completed
     */
    public record RefusedAnalyst(String analyst, long refusals, long jobs, long jobsThatWentOn) {
        RefusedAnalyst plus(RefusedAnalyst other) {
            return new RefusedAnalyst(
                    analyst, refusals + other.refusals, jobs + other.jobs, jobsThatWentOn + other.jobsThatWentOn);
        }
    }

    public boolean clean() {
        return problemCount == 0;
    }
}
