package org.larkspur.coordinator.federation;

import java.time.Duration;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.SiteId;

/** The ways in which a round trip ends without its answers. */
final class RoundTripFailures {
    private RoundTripFailures() {}

    static LarkspurException unreachable(SiteId site, Duration patience) {
        return new LarkspurException(
                ErrorCode.SITE_UNREACHABLE,
                site + " has been unreachable for more than " + patience.toSeconds() + " seconds",
                "Submit the job again when the site is back. It may be down, cut off, or have a revoked or expired certificate. "
                        + Submission.howToLeaveOut(site.name()));
    }

    static LarkspurException keepsBreaking(SiteId site) {
        return new LarkspurException(
                ErrorCode.SITE_UNREACHABLE,
                "for more than 120 seconds the link to " + site + " has broken each time before its answer came",
                "Ask the site's operator to check its network. " + Submission.howToLeaveOut(site.name()));
    }

    static LarkspurException unheard(SiteId site) {
        return new LarkspurException(
                ErrorCode.SITE_UNREACHABLE,
                site + " has not yet said what it holds",
                "Submit the job again when the site has connected. " + Submission.howToLeaveOut(site.name()));
    }

    static LarkspurException unlistedHolder(SiteId site) {
        return new LarkspurException(
                ErrorCode.SITE_UNREACHABLE,
                "the other sites know that " + site
                        + " holds a part of this job's data, but the coordinators do not list it",
                "Ask the consortium's operator to add it to \"sites\", or to run: larkspur operator remove-site %s. %s"
                        .formatted(site, Submission.howToLeaveOut(site.name())));
    }

    static InterruptedException deposed() {
        return new InterruptedException("the attempt was abandoned, or this coordinator no longer leads");
    }

    static LarkspurException misbehaved(SiteId site) {
        return new LarkspurException(
                ErrorCode.INTERNAL,
                site + " sent a reply that does not fit the request",
                "Report this to the consortium's operator.");
    }
}
