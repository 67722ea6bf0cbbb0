package org.larkspur.coordinator.jobs;

import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.RefusalDetail;
import org.larkspur.algebra.Submission;

/** The {@code error} object of the API. */
public record JobError(String code, String message, Integer line, String hint, RefusalDetail refusal) {
    private static final int MAX_CHARACTERS = 10_000;

    /** Says nothing of the cause, whose text nobody has checked for what it reveals. */
    public static final JobError INTERNAL = new JobError(
            ErrorCode.INTERNAL, "the coordinator met an unexpected fault", "This is a bug. Its log has the details.");

    public JobError(ErrorCode code, String message, String hint) {
        this(code.name(), message, null, hint, null);
    }

    public static JobError of(LarkspurException e) {
        Integer line = e.line() == LarkspurException.NO_LINE ? null : e.line();
        return new JobError(
                e.code().name(),
                shorten(e.getMessage()),
                line,
                shorten(hintOf(e)),
                e.refusal().orElse(null));
    }

    /** Whether the job has failed only for want of a site. */
    public boolean lackedASite() {
        return code.equals(ErrorCode.SITE_UNREACHABLE.name());
    }

    JobError adding(String toMessage) {
        return new JobError(code, message + toMessage, line, hint, refusal);
    }

    JobError offeringToResume() {
        return new JobError(
                code, message, line, hint + " Or resume the job within a day, to go on where it stopped.", refusal);
    }

    /** The hint of a refusal about keys says for itself whom to leave out. */
    private static String hintOf(LarkspurException e) {
        return e.refusal()
                .filter(refusal -> refusal.canLeaveOut() && e.code() != ErrorCode.KEY_MISMATCH)
                .map(refusal -> e.hint() + " " + Submission.howToLeaveOut(refusal.allSites()))
                .orElse(e.hint());
    }

    /** A script's own {@code stop} can say anything, at any length. */
    private static String shorten(String text) {
        return text == null || text.length() <= MAX_CHARACTERS ? text : text.substring(0, MAX_CHARACTERS) + "...";
    }
}
