package org.larkspur.coordinator.jobs;

/** The request is sound, but there is no room for it just now. */
public final class Overloaded extends RuntimeException {
    public Overloaded(String reason) {
        super(reason, null, false, false);
    }
}
