package org.larkspur.coordinator.ledger;

import java.io.IOException;

/** The files were read, and are not what was written. A failure to read or to write proves nothing, and is never this. */
public final class DamagedLedger extends IOException {
    private static final long serialVersionUID = 1;

    public DamagedLedger(String proof) {
        super(proof);
    }
}
