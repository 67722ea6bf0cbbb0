package org.larkspur.coordinator.federation;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.Wire;

/**
 * What a site has said of its copy of the {@link DatasetHolders}.
 *
 * @param further the holders that it remembers, though that revision's ledger does not
 */
record StoredHolders(long revision, Map<DatasetName, List<SiteId>> further) {
    static final StoredHolders NONE = new StoredHolders(0, Map.of());

    static StoredHolders in(Wire.Heartbeat heartbeat) {
        return new StoredHolders(
                heartbeat.getHoldersStored(),
                heartbeat.getFurtherHoldersList().stream()
                        .collect(Collectors.toMap(
                                list -> new DatasetName(list.getDataset()),
                                list -> list.getSitesList().stream()
                                        .map(SiteId::new)
                                        .toList(),
                                (first, _) -> first)));
    }
}
