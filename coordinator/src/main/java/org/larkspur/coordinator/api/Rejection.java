package org.larkspur.coordinator.api;

import java.util.Map;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.coordinator.jobs.JobError;
import org.larkspur.coordinator.jobs.Overloaded;

/** A request that gets an error object instead of its answer. */
final class Rejection extends RuntimeException {
    private final int status;
    private final transient JobError failure;

    private Rejection(int status, JobError failure) {
        super(failure.message(), null, false, false);
        this.status = status;
        this.failure = failure;
    }

    static Rejection of(LarkspurException refusal) {
        int status = switch (refusal.code()) {
            case INTERNAL -> 500;
            case POLICY_DENIED -> 403;
            default -> 422;
        };
        return new Rejection(status, JobError.of(refusal));
    }

    static Rejection malformed(int status, String message) {
        return new Rejection(status, new JobError(ErrorCode.SCRIPT_ERROR, message, "/openapi.yaml describes the API."));
    }

    static Rejection malformed(String message) {
        return malformed(400, message);
    }

    static Rejection tooLarge(String message) {
        return new Rejection(413, new JobError(ErrorCode.LIMIT_EXCEEDED, message, "Send less."));
    }

    static Rejection overloaded(String message) {
        return new Rejection(429, new JobError(ErrorCode.LIMIT_EXCEEDED, message, "Try again when some have ended."));
    }

    static Rejection of(Overloaded overloaded) {
        return new Rejection(429, new JobError(ErrorCode.LIMIT_EXCEEDED, overloaded.getMessage(), overloaded.hint()));
    }

    static Rejection unauthorized() {
        return of(
                401,
                "UNAUTHORIZED",
                "the token is missing, unknown, expired or revoked",
                "Send 'Authorization: Bearer <token>'.");
    }

    static Rejection forbidden(String message) {
        return new Rejection(403, new JobError(ErrorCode.POLICY_DENIED, message, "Ask whoever runs the coordinators."));
    }

    static Rejection notFound(String what) {
        return of(404, "NOT_FOUND", "there is no such " + what, "Check its name.");
    }

    static Rejection notEnded() {
        return of(409, "NOT_READY", "the job has not ended", "Wait for it with ?wait=30 on the job.");
    }

    static Rejection notResumable(String why) {
        return of(409, "NOT_RESUMABLE", "the job cannot be resumed: " + why, "Repeat it, or submit it anew.");
    }

    static Rejection requestIdReused(String message) {
        return of(409, "REQUEST_ID_REUSED", message, "Give each different submission a request_id of its own.");
    }

    static Rejection unavailable(String message) {
        return of(503, "UNAVAILABLE", message, "Try again, here or at another coordinator, with the same request_id.");
    }

    static Rejection internal() {
        return new Rejection(500, JobError.INTERNAL);
    }

    int status() {
        return status;
    }

    byte[] body() {
        return ApiJson.encode(Map.of("error", failure));
    }

    private static Rejection of(int status, String code, String message, String hint) {
        return new Rejection(status, new JobError(code, message, null, hint, null));
    }
}
