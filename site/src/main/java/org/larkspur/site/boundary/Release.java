package org.larkspur.site.boundary;

import java.util.Optional;
import java.util.OptionalLong;
import org.larkspur.algebra.Lineage;
import org.larkspur.site.policy.SitePolicy;

/**
 * One thing that is about to leave the site, and will have one line in the log.
 *
 * @param to the receiving node
 * @param what a constant that tells a reader which sort of message this is, such as a refusal's name
 * @param minRows a verified lower bound on the rows behind any cell that has some
 * @param script the one that this message agrees to serve. It stays in the log, and is not sent
 */
public record Release(
        Kind kind,
        String to,
        String what,
        Optional<Purpose> purpose,
        Optional<Lineage> fragment,
        long cells,
        OptionalLong minRows,
        byte[] payload,
        Optional<OpenedScript> script) {

    /** The line with which this site tells a peer that its policy allows one masked exchange. */
    public static final String OWN_OPT_IN = "own opt-in";

    /** The line with which it answers, once the peer has said the same over mutual TLS. */
    public static final String PEERS_OPT_IN = "peer's opt-in";

    /** The line with which this site tells a peer that its policy lets the two link their borrowers. */
    public static final String LINK_OPT_IN = "link opt-in";

    /** The line of a table of which the gate has withheld some cells. That tells as much as a refusal does. */
    public static final String WITHHELD = "partial, cells withheld";

    /** The line of an aggregate that has passed a check of ranges. That tells one bit more than its cells, perhaps of one row. */
    public static final String RANGES_CONFIRMED = "partial, ranges confirmed";

    /** The line of a declared outcome's counts by group. Its {@code min_rows} is of the smallest group, of which a count may be a few. */
    public static final String OUTCOME_COUNTS = "partial, outcome counts";

    public enum Kind {
        AGGREGATE,
        CONTROL,
        /** Rows under one-time masks, for another site. */
        MASKED,
        /** Who borrows at a lender, or whom a partner knows, for another site. It belongs to no job, and has a cell for each person or row. */
        BORROWERS
    }

    /** The gate has checked all this. Checking again means that no bug there can write a line that fails the audit. */
    public Release {
        if (minRows.isPresent() && minRows.getAsLong() < SitePolicy.LEAST_THRESHOLD) {
            throw new IllegalArgumentException("a release rests on too few rows");
        }
        if (kind == Kind.CONTROL
                ? cells != 0 || minRows.isPresent()
                : purpose.isEmpty() != (kind == Kind.BORROWERS) || cells < 0) {
            throw new IllegalArgumentException("a control message has no cells, and cells must have a purpose");
        }
    }

    public Release(
            Kind kind,
            String to,
            String what,
            Optional<Purpose> purpose,
            Optional<Lineage> fragment,
            long cells,
            OptionalLong minRows,
            byte[] payload) {
        this(kind, to, what, purpose, fragment, cells, minRows, payload, Optional.empty());
    }

    public Release opening(OpenedScript opened) {
        return new Release(kind, to, what, purpose, fragment, cells, minRows, payload, Optional.of(opened));
    }

    public static Release aggregate(
            String to, Purpose purpose, Lineage fragment, long cells, OptionalLong minRows, byte[] payload) {
        return new Release(
                Kind.AGGREGATE, to, "partial", Optional.of(purpose), Optional.of(fragment), cells, minRows, payload);
    }

    public Release withholding() {
        return new Release(kind, to, WITHHELD, purpose, fragment, cells, minRows, payload);
    }

    public Release countingOutcome() {
        return new Release(kind, to, OUTCOME_COUNTS, purpose, fragment, cells, minRows, payload);
    }

    public Release confirmingRanges() {
        return new Release(kind, to, RANGES_CONFIRMED, purpose, fragment, cells, minRows, payload);
    }

    public static Release borrowers(String to, String what, long count, byte[] payload) {
        return new Release(
                Kind.BORROWERS, to, what, Optional.empty(), Optional.empty(), count, OptionalLong.empty(), payload);
    }

    /** A message of the site's own, such as a heartbeat. */
    public static Release control(String to, String what, byte[] payload) {
        return new Release(
                Kind.CONTROL, to, what, Optional.empty(), Optional.empty(), 0, OptionalLong.empty(), payload);
    }

    /** A message to a job that holds no cells, such as a refusal or a confirmation. */
    public static Release control(String to, String what, Purpose purpose, Optional<Lineage> fragment, byte[] payload) {
        return new Release(Kind.CONTROL, to, what, Optional.of(purpose), fragment, 0, OptionalLong.empty(), payload);
    }
}
