package org.larkspur.coordinator.driver;

import java.util.Set;
import org.larkspur.algebra.id.DatasetName;

/** A run has come to a dataset that no rehearsal foresaw. A new attempt, which pins that one too, may succeed. */
public final class DatasetNotPinned extends RuntimeException {
    private final transient Set<DatasetName> needed;

    public DatasetNotPinned(Set<DatasetName> needed) {
        super("it reads a dataset that the attempt has not pinned", null, false, false);
        this.needed = Set.copyOf(needed);
    }

    /** What the next attempt must pin. */
    public Set<DatasetName> needed() {
        return needed;
    }
}
