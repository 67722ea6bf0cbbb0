package org.larkspur.protocol.codec;

import static org.larkspur.protocol.codec.Messages.require;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.Wire;

/**
 * What a site holds at one version.
 *
 * @param logSeq how long its boundary log was then, which puts its announcements in order
 */
public record Announcement(DataVersion version, List<Holding> holdings, long logSeq) {
    public Announcement {
        holdings = List.copyOf(holdings);
        require(
                holdings.stream().map(Holding::dataset).distinct().count() == holdings.size(),
                "a dataset listed twice");
    }

    /** @param site whom the link's certificate names */
    public static Announcement decode(SiteId site, Wire.Announcement announcement) {
        List<Holding> holdings = new ArrayList<>();
        for (Wire.Holding holding : announcement.getHoldingsList()) {
            require(holding.getRows() >= 0 && holding.getColumnsCount() > 0, "a dataset of an impossible shape");
            holdings.add(new Holding(
                    site,
                    new DatasetName(holding.getDataset()),
                    holding.getColumnsList(),
                    holding.getRows(),
                    holding.getMeanKey(),
                    new KeyDigest(holding.getKeysHigh(), holding.getKeysLow())));
        }
        return new Announcement(new DataVersion(announcement.getVersion()), holdings, announcement.getLogSeq());
    }

    public Wire.Announcement encode() {
        Wire.Announcement.Builder announcement =
                Wire.Announcement.newBuilder().setVersion(version.name()).setLogSeq(logSeq);
        for (Holding holding : holdings) {
            announcement.addHoldings(Wire.Holding.newBuilder()
                    .setDataset(holding.dataset().name())
                    .addAllColumns(holding.columns())
                    .setRows(holding.rows())
                    .setMeanKey(holding.meanKey())
                    .setKeysHigh(holding.keys().high())
                    .setKeysLow(holding.keys().low()));
        }
        return announcement.build();
    }

    public List<Holding> holdingsOf(Set<DatasetName> datasets) {
        return holdings.stream()
                .filter(holding -> datasets.contains(holding.dataset()))
                .toList();
    }
}
