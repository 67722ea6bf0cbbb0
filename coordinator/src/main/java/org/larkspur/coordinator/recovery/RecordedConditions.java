package org.larkspur.coordinator.recovery;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.planner.cost.Conditions;
import org.larkspur.planner.masked.MaskedProduct;
import org.larkspur.protocol.Wire.RecoveryPiece;
import org.larkspur.protocol.codec.Identifiers;

/**
 * Tells an attempt's planner the same under every leader. Otherwise a replay might choose another plan, ask other
 * questions, and find none of them answered. These answers only set prices, so a stale one cannot make a result wrong.
 */
final class RecordedConditions implements Conditions {
    private static final int MOST_SIGHTINGS = 1024;

    /** Each site's rates when they were first asked for, and the inquiry from which each table has counted as built. */
    static final class Answers {
        private final Map<SiteId, SiteRates> rates = new ConcurrentHashMap<>();
        private final Map<Lineage, Integer> builtFrom = new ConcurrentHashMap<>();

        Answers(RecoveryPiece.StateOrBuilder state) {
            state.getRatesMap()
                    .forEach((site, told) -> rates.put(
                            new SiteId(site),
                            new SiteRates(
                                    told.getRoundTripSeconds(),
                                    told.getLinkBytesPerSecond(),
                                    told.getScanBytesPerSecond(),
                                    told.getFlopsPerSecond(),
                                    told.getMemoryBytes(),
                                    told.getConsumers())));
            state.getSightingsList()
                    .forEach(seen -> builtFrom.put(Identifiers.decode(seen.getTable()), seen.getInquiry()));
        }

        void writeTo(RecoveryPiece.State.Builder state) {
            rates.forEach((site, told) -> state.putRates(
                    site.name(),
                    RecoveryPiece.Rates.newBuilder()
                            .setRoundTripSeconds(told.roundTripSeconds())
                            .setLinkBytesPerSecond(told.linkBytesPerSecond())
                            .setScanBytesPerSecond(told.scanBytesPerSecond())
                            .setFlopsPerSecond(told.flopsPerSecond())
                            .setMemoryBytes(told.memoryBytes())
                            .setConsumers(told.consumers())
                            .build()));
            state.clearSightings();
            builtFrom.forEach((table, inquiry) -> state.addSightingsBuilder()
                    .setTable(Identifiers.encode(table))
                    .setInquiry(inquiry));
        }
    }

    private final Conditions live;
    private final Answers answers;
    private final BooleanSupplier replaying;
    private final Map<Lineage, Integer> inquiries = new HashMap<>();

    RecordedConditions(Conditions live, Answers answers, BooleanSupplier replaying) {
        this.live = live;
        this.answers = answers;
        this.replaying = replaying;
    }

    @Override
    public SiteRates rates(SiteId site) {
        return answers.rates.computeIfAbsent(site, live::rates);
    }

    @Override
    public boolean shares(Fragment.Moments moments) {
        return isBuilt(moments.lineage(), () -> live.shares(moments));
    }

    @Override
    public boolean holds(MaskedProduct product) {
        Lineage sides = Lineage.of("product")
                .add(product.callerSide().lineage())
                .add(product.hostSide().lineage())
                .build();
        return isBuilt(sides, () -> live.holds(product));
    }

    private boolean isBuilt(Lineage table, BooleanSupplier now) {
        int inquiry = inquiries.merge(table, 1, Integer::sum);
        if (!replaying.getAsBoolean() && answers.builtFrom.size() < MOST_SIGHTINGS && now.getAsBoolean()) {
            answers.builtFrom.putIfAbsent(table, inquiry);
        }
        return answers.builtFrom.getOrDefault(table, Integer.MAX_VALUE) <= inquiry;
    }
}
