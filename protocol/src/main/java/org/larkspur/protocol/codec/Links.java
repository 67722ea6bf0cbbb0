package org.larkspur.protocol.codec;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.LinkState;
import org.larkspur.algebra.catalog.LinkTerms;
import org.larkspur.algebra.catalog.RowAlignment;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.Wire;

/** What announcements say of linking. */
final class Links {
    private Links() {}

    /** One for each lender that holds a dataset which some partner's follows, or that has a range there. */
    static List<LinkState> statesAmong(Collection<Announcement> announcements) {
        if (announcements.stream().allMatch(told -> told.links().follows().isEmpty())) {
            return List.of();
        }
        SortedMap<SiteId, Announcement> sites = new TreeMap<>();
        announcements.forEach(told -> told.site().ifPresent(site -> sites.put(site, told)));
        List<LinkState> states = new ArrayList<>();
        sites.forEach((partner, hosting) -> new TreeMap<>(hosting.links().follows())
                .forEach((dataset, followed) -> sites.forEach((lender, lending) -> {
                    boolean hasRange = hosting.holding(dataset)
                            .flatMap(holding -> holding.linkOf(lender))
                            .isPresent();
                    // Its range is deleted, and the job must not go without it unasked.
                    boolean hasWithdrawn = lending.namesAnyOf(Set.of(followed))
                            && !lending.links().sharesWith(partner);
                    if (!lender.equals(partner)
                            && (hasRange
                                    || hasWithdrawn
                                    || lending.holding(followed).isPresent())) {
                        states.add(new LinkState(dataset, partner, lender, stageOf(dataset, partner, lender, sites)));
                    }
                })));
        return states;
    }

    private static LinkState.Stage stageOf(
            DatasetName dataset, SiteId partner, SiteId lender, Map<SiteId, Announcement> sites) {
        Announcement hosting = sites.get(partner);
        Announcement lending = sites.get(lender);
        DataVersion version = lending.version();
        if (!lending.links().sharesWith(partner)) {
            return LinkState.Stage.NOT_SHARED;
        } else if (hosting.holding(dataset)
                .filter(holding ->
                        holding.follows(lender, hosting.links().follows().get(dataset), version))
                .isPresent()) {
            return LinkState.Stage.LINKED;
        }
        return hosting.links().failures().contains(new LinkTerms.Failure(lender, dataset, version))
                        || lending.links().failures().contains(new LinkTerms.Failure(partner, dataset, version))
                ? LinkState.Stage.REFUSED
                : LinkState.Stage.PENDING;
    }

    static Wire.LinkedRange encode(RowAlignment.Linked range) {
        return Wire.LinkedRange.newBuilder()
                .setLender(range.caller().name())
                .setRows(range.rows())
                .setFollows(range.follows().name())
                .setKeysHigh(range.keys().high())
                .setKeysLow(range.keys().low())
                .setVersion(range.version().name())
                .setContent(range.content())
                .build();
    }

    static List<RowAlignment.Linked> rangesOf(Wire.Holding holding) {
        List<RowAlignment.Linked> ranges = new ArrayList<>();
        long first = 0;
        for (Wire.LinkedRange range : holding.getLinksList()) {
            Messages.require(
                    range.getRows() > 0 && range.getRows() <= holding.getRows() - first, "an impossible range");
            ranges.add(new RowAlignment.Linked(
                    new SiteId(range.getLender()),
                    first,
                    range.getRows(),
                    new DatasetName(range.getFollows()),
                    new KeyDigest(range.getKeysHigh(), range.getKeysLow()),
                    new DataVersion(range.getVersion()),
                    range.getContent()));
            first += range.getRows();
        }
        return ranges;
    }

    static Wire.LinkTerms encode(LinkTerms terms) {
        Wire.LinkTerms.Builder wire = Wire.LinkTerms.newBuilder().addAllSharesWith(new TreeSet<>(terms.sharesWith()));
        new TreeMap<>(terms.follows()).forEach((own, followed) -> wire.putFollows(own.name(), followed.name()));
        terms.failures().stream()
                .sorted(Comparator.comparing(LinkTerms.Failure::toString))
                .forEach(failure -> wire.addFailures(Wire.LinkTerms.Failure.newBuilder()
                        .setPeer(failure.peer().name())
                        .setDataset(failure.dataset().name())
                        .setVersion(failure.version().name())));
        return wire.build();
    }

    static LinkTerms decode(Wire.LinkTerms wire) {
        return new LinkTerms(
                Set.copyOf(wire.getSharesWithList()),
                wire.getFollowsMap().entrySet().stream()
                        .collect(Collectors.toMap(
                                link -> new DatasetName(link.getKey()), link -> new DatasetName(link.getValue()))),
                wire.getFailuresList().stream()
                        .map(failure -> new LinkTerms.Failure(
                                new SiteId(failure.getPeer()),
                                new DatasetName(failure.getDataset()),
                                new DataVersion(failure.getVersion())))
                        .collect(Collectors.toSet()));
    }
}
