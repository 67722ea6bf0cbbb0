package org.larkspur.coordinator.ledger;

/** This coordinator does not lead, or no longer does. A write that fails so may still take effect under the next. */
public final class NotLeading extends RuntimeException {
    public NotLeading() {
        super("this coordinator does not lead", null, false, false);
    }
}
