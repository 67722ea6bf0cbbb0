package org.larkspur.coordinator.jobs;

/** The request is sound, but there is no room for it just now. */
public final class Overloaded extends RuntimeException {
    private final String hint;

    public Overloaded(String reason) {
        this(reason, "Try again when some have ended.");
    }

    public Overloaded(String reason, String hint) {
        super(reason, null, false, false);
        this.hint = hint;
    }

    public String hint() {
        return hint;
    }
}
