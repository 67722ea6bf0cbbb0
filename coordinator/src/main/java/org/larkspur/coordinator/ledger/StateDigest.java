package org.larkspur.coordinator.ledger;

import java.util.List;
import java.util.stream.Collectors;
import org.apache.ratis.server.protocol.TermIndex;
import org.larkspur.algebra.Sha256;

/**
 * A hash of the jobs as they were after one entry. It leaves out all that may differ between sound coordinators: where a
 * document lies on the disk, and the order of rows. It is computed when first asked for, so it holds up no entry.
 */
final class StateDigest {
    private final String entry;
    private List<JobTable.Row> rows;
    private String text;
    private List<Job> incomplete;

    StateDigest(TermIndex entry, List<JobTable.Row> rows) {
        this.entry = entry.getTerm() + "-" + entry.getIndex() + ":";
        this.rows = rows;
    }

    synchronized String text() {
        compute();
        return text;
    }

    /** The jobs that had not ended after the entry. */
    synchronized List<Job> unfinished() {
        compute();
        return incomplete.stream().filter(job -> !job.hasEnded()).toList();
    }

    /** The ended jobs of which only some pieces had come by then. */
    synchronized List<Job> partlyRestored() {
        compute();
        return incomplete.stream().filter(Job::hasEnded).toList();
    }

    /** Digests of different entries say nothing about each other. */
    boolean contradicts(String other) {
        return other.startsWith(entry) && !other.equals(text());
    }

    private void compute() {
        if (text == null) {
            text = entry
                    + Sha256.hex(rows.stream().map(StateDigest::of).sorted().collect(Collectors.joining()));
            incomplete = rows.stream()
                    .filter(row -> !row.isWhole())
                    .map(JobTable.Row::job)
                    .toList();
            rows = List.of();
        }
    }

    private static String of(JobTable.Row row) {
        Job job = row.job();
        StringBuilder facts = new StringBuilder(String.join(
                " ", job.id().name(), job.analyst().name(), job.requestId(), job.attempt() + " " + job.outcome()));
        for (Document document : List.of(Document.REQUEST, Document.PLAN, Document.REPORT, Document.OUTPUTS)) {
            facts.append(' ').append(document);
            row.extents(document)
                    .forEach(extent -> facts.append(' ')
                            .append(extent.length())
                            .append('/')
                            .append(extent.checksum()));
        }
        return Sha256.hex(facts.toString());
    }
}
