package org.larkspur.coordinator.federation;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Messages;

/**
 * The holders that the ledger had forgotten, and that some site's lists had. They are written back to the ledger, so they outlast that
 * site. {@link DatasetHolders} guards it with its lock.
 */
final class RememberedHolders {
    private static final String KEY = LeaderHandoff.PREFIX + "remembered-holders";

    private final SiteRegister register;
    private final Map<DatasetName, Set<SiteId>> byDataset = new TreeMap<>();
    private Wire.Holders written = Wire.Holders.getDefaultInstance();
    private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);

    RememberedHolders(SiteRegister register) {
        this.register = register;
    }

    static Map<DatasetName, Set<SiteId>> decode(List<Wire.Holders.OfDataset> lists) {
        Map<DatasetName, Set<SiteId>> decoded = new TreeMap<>();
        lists.forEach(list -> decoded.put(
                new DatasetName(list.getDataset()),
                list.getSitesList().stream().map(SiteId::new).collect(Collectors.toCollection(TreeSet::new))));
        return decoded;
    }

    void takeOver() {
        written = Messages.parse(
                Wire.Holders.getDefaultInstance(),
                ByteString.copyFrom(register.withPrefix(KEY).getOrDefault(KEY, new byte[0])));
        writing = CompletableFuture.completedFuture(null);
        byDataset.clear();
        byDataset.putAll(decode(written.getListsList()));
    }

    Set<SiteId> of(DatasetName dataset) {
        return byDataset.getOrDefault(dataset, Set.of());
    }

    /**
     * @param holders those that the ledger knows of
     * @param settled the sites that certainly hold nothing else
     */
    void revise(Collection<SiteClaim> claims, Map<DatasetName, ? extends Set<SiteId>> holders, Set<SiteId> settled) {
        for (SiteClaim claim : claims) {
            claim.ownLists()
                    .forEach((dataset, sites) -> sites.stream()
                            .filter(site -> !settled.contains(site) && !holds(site, dataset, holders))
                            .forEach(site -> byDataset
                                    .computeIfAbsent(dataset, _ -> new TreeSet<>())
                                    .add(site)));
        }
        byDataset.forEach(
                (dataset, sites) -> sites.removeIf(site -> settled.contains(site) && !holds(site, dataset, holders)));
        byDataset.values().removeIf(Set::isEmpty);
    }

    /** Writes what has changed, and tells whether the ledger has it all. */
    boolean save() {
        Wire.Holders now = encode();
        if (writing.isCompletedExceptionally() || (writing.isDone() && !now.equals(written))) {
            written = now;
            writing = register.put(KEY, now.toByteArray());
        }
        return writing.isDone() && !writing.isCompletedExceptionally() && now.equals(written);
    }

    private static boolean holds(SiteId site, DatasetName dataset, Map<DatasetName, ? extends Set<SiteId>> holders) {
        return holders.containsKey(dataset) && holders.get(dataset).contains(site);
    }

    private Wire.Holders encode() {
        Wire.Holders.Builder all = Wire.Holders.newBuilder();
        byDataset.forEach((dataset, sites) -> all.addListsBuilder()
                .setDataset(dataset.name())
                .addAllSites(sites.stream().map(SiteId::name).toList()));
        return all.build();
    }
}
