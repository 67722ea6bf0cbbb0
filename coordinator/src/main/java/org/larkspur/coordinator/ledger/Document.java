package org.larkspur.coordinator.ledger;

/** The bulky parts of a job. The ledger keeps them on disk, and does not look inside. */
public enum Document {
    REQUEST,
    PLAN,
    REPORT,
    OUTPUTS,
    /** What the next leader needs to carry the current attempt on. It goes when the attempt ends, unless the job can be resumed. */
    RECOVERY
}
