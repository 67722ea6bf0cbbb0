package org.larkspur.coordinator.federation;

import java.util.List;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.protocol.codec.Announcement;

/** What one site said to one try. The site is the one in the link's certificate: no message names it. */
record Reply(SiteId site, Stamp stamp, Outcome outcome, int bytes) {
    sealed interface Outcome {}

    record Opened(Announcement pinned) implements Outcome {}

    record Answered(DataVersion version, List<Answer> answers) implements Outcome {}

    /** The whole request, and not one fragment of it. */
    record Refused(Refusal refusal) implements Outcome {}

    record Busy() implements Outcome {}

    /** The site confirmed a table of moments of which the coordinator no longer has a copy. */
    record CopyLost() implements Outcome {}
}
