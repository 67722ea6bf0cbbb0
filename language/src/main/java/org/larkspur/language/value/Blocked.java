package org.larkspur.language.value;

/** An operation cannot go on without a value that is pending. It has changed nothing, and is run again later. */
public final class Blocked extends RuntimeException {
    private final transient Lazy<?> awaited;

    Blocked(Lazy<?> awaited) {
        super(null, null, false, false);
        this.awaited = awaited;
    }

    public Lazy<?> awaited() {
        return awaited;
    }
}
