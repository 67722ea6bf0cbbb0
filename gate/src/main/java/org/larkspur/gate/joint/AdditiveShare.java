package org.larkspur.gate.joint;

import java.util.OptionalLong;
import org.larkspur.protocol.Wire;

/**
 * This site's share of a product whose every cell was certified, or its order for what that would take. Only the
 * {@link JointGate} and the {@link JoinedGate} can make one.
 */
public final class AdditiveShare {
    private final Wire.Share message;
    private final long cells;
    private final OptionalLong minRows;

    AdditiveShare(Wire.Share message, long cells, OptionalLong minRows) {
        this.message = message;
        this.cells = cells;
        this.minRows = minRows;
    }

    public Wire.Share message() {
        return message;
    }

    public long cells() {
        return cells;
    }

    public OptionalLong minRows() {
        return minRows;
    }
}
