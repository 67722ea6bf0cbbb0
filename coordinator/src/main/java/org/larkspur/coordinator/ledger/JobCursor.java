package org.larkspur.coordinator.ledger;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A place in an analyst's list of jobs. It stays valid when its job has expired, and under another leader. */
public record JobCursor(long acceptedAt, String id) {
    public static final JobCursor NEWEST = new JobCursor(Long.MAX_VALUE, "");

    private static final Pattern TEXT = Pattern.compile("(-?\\d{1,18})_(.+)");

    public static JobCursor at(Job job) {
        return new JobCursor(job.acceptedAt(), job.id().name());
    }

    public static Optional<JobCursor> parse(String text) {
        return Optional.of(TEXT.matcher(text))
                .filter(Matcher::matches)
                .map(parts -> new JobCursor(Long.parseLong(parts.group(1)), parts.group(2)));
    }

    public String text() {
        return acceptedAt + "_" + id;
    }
}
