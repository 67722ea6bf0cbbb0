package org.larkspur.coordinator.federation;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.ledger.HistoryLoss;

/**
 * Which sites belong to the consortium, as the ledger has it. A site joins when a leader lists it, and leaves only when an operator
 * removes it. Nothing else lets a job do without its rows, since a settings file may be old.
 */
public final class SiteMembership {
    /** An empty one says that the site has left. */
    private static final String ENTRY = LeaderHandoff.PREFIX + "membership/";

    /** Who removed the site last, and when. */
    private static final String REMOVAL = LeaderHandoff.PREFIX + "removal/";

    /** The {@link HistoryLoss} mark under which it was removed. */
    private static final String REMOVED_SINCE = LeaderHandoff.PREFIX + "removed-since/";

    private final SiteRegister register;
    private final Set<SiteId> announced;
    private final Map<SiteId, byte[]> removedSince;
    private final byte[] lastLoss;
    private final Map<SiteId, byte[]> entries;

    /** Reads the members once. */
    public SiteMembership(SiteRegister register) {
        this.register = register;
        announced = bySite(register, LeaderHandoff.ANNOUNCEMENT).keySet();
        entries = bySite(register, ENTRY);
        removedSince = bySite(register, REMOVED_SINCE);
        lastLoss = register.withPrefix(HistoryLoss.KEY).getOrDefault(HistoryLoss.KEY, new byte[0]);
    }

    /** The members that have said what they hold. Every leader needs them, whatever it lists. */
    Set<SiteId> needed() {
        return announced.stream().filter(site -> !hasLeft(site)).collect(Collectors.toSet());
    }

    /** Those that have left since the ledger last lost entries. One that left before may have come back in the lost ones. */
    public Set<SiteId> removed() {
        return entries.keySet().stream()
                .filter(this::hasLeft)
                .filter(site -> lastLoss.length == 0 || Arrays.equals(lastLoss, removedSince.get(site)))
                .collect(Collectors.toSet());
    }

    /** Whether it is a member, or ever was. */
    public boolean knows(SiteId site) {
        return announced.contains(site) || entries.containsKey(site);
    }

    /** Whether the ledger may have lost entries since it last heard the site, which may then be the only one to know of some holder. */
    public boolean isUnheard(SiteId site) {
        byte[] heardSince = bySite(register, LeaderHandoff.ANNOUNCED_SINCE).get(site);
        return register.awaitsWordOf(site) || (lastLoss.length > 0 && !Arrays.equals(lastLoss, heardSince));
    }

    public boolean hasLeft(SiteId site) {
        return entries.containsKey(site) && entries.get(site).length == 0;
    }

    /** What a leader that lists these sites must commit, by key. */
    public Map<String, byte[]> joining(List<SiteId> listed) {
        return listed.stream()
                .distinct()
                .filter(site -> !entries.containsKey(site) || hasLeft(site))
                .collect(Collectors.toMap(site -> ENTRY + site, _ -> "member".getBytes(StandardCharsets.UTF_8)));
    }

    /** What removes the site once it is committed, in this order. */
    public Map<String, byte[]> removal(SiteId site, AnalystId operator, Instant time) {
        Map<String, byte[]> values = new LinkedHashMap<>();
        values.put(REMOVAL + site, (operator + " " + time).getBytes(StandardCharsets.UTF_8));
        values.put(REMOVED_SINCE + site, lastLoss);
        values.put(ENTRY + site, new byte[0]);
        return values;
    }

    private static Map<SiteId, byte[]> bySite(SiteRegister register, String prefix) {
        return register.withPrefix(prefix).entrySet().stream()
                .collect(Collectors.toMap(
                        entry -> new SiteId(entry.getKey().substring(prefix.length())), Map.Entry::getValue));
    }
}
