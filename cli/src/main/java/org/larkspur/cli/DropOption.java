package org.larkspur.cli;

import org.larkspur.site.store.DroppedRows;
import picocli.CommandLine.Option;

/** The flag by which an owner confirms a publication that drops many rows. */
public final class DropOption {
    @Option(names = DroppedRows.FLAG, description = "Publish even if a dataset loses over a tenth of its rows.")
    private boolean allowed;

    public DroppedRows choice() {
        return allowed ? DroppedRows.ALLOW : DroppedRows.REFUSE;
    }
}
