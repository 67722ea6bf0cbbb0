package org.larkspur.protocol.codec;

import static org.larkspur.protocol.codec.Messages.require;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.Wire;

/**
 * What a site holds at one version.
 *
 * @param logSeq how long its boundary log was then, which puts its announcements in order
 * @param masked empty unless the site opts in to masked exchange
 */
public record Announcement(DataVersion version, List<Holding> holdings, long logSeq, Optional<MaskedTerms> masked) {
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
        Optional<MaskedTerms> masked = Optional.of(announcement.getMasked())
                .filter(_ -> announcement.hasMasked())
                .map(terms ->
                        new MaskedTerms(Set.copyOf(terms.getPeersList()), terms.getListens(), terms.getThreshold()));
        return new Announcement(new DataVersion(announcement.getVersion()), holdings, announcement.getLogSeq(), masked);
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
        masked.ifPresent(terms -> announcement.setMasked(Wire.MaskedTerms.newBuilder()
                .addAllPeers(new TreeSet<>(terms.peers()))
                .setListens(terms.listens())
                .setThreshold(terms.threshold())));
        return announcement.build();
    }

    /** The opt-ins among some sites' announcements. */
    public static Map<SiteId, MaskedTerms> optIns(Collection<Announcement> announcements) {
        Map<SiteId, MaskedTerms> optIns = new HashMap<>();
        for (Announcement announcement : announcements) {
            announcement.masked.ifPresent(
                    terms -> announcement.holdings.forEach(holding -> optIns.put(holding.site(), terms)));
        }
        return optIns;
    }

    public List<Holding> holdingsOf(Set<DatasetName> datasets) {
        return holdings.stream()
                .filter(holding -> datasets.contains(holding.dataset()))
                .toList();
    }
}
