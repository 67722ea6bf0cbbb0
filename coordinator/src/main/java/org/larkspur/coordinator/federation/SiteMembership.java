package org.larkspur.coordinator.federation;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.larkspur.algebra.id.SiteId;

/**
 * Which sites belong to the consortium, as the ledger has it. A member's entry names the coordinators that have listed it
 * since it joined. An empty entry says that the site has left, and nothing else lets a job do without its rows.
 *
 * <p>A site joins when a leader lists it. It leaves when no coordinator that answers lists it, and either all of them
 * answer, or a majority answers that had listed it. So a list that never had the name cannot outweigh one that has it.
 */
public final class SiteMembership {
    private static final String ENTRY = LeaderHandoff.PREFIX + "membership/";
    /** Of format 3, which needed a site only if the first byte here is not zero. */
    private static final String OLD_LISTING = LeaderHandoff.PREFIX + "listing/";

    /**
     * @param entries to be committed, by their keys
     * @param leaving the sites that these entries remove
     */
    public record Change(Map<String, byte[]> entries, Set<SiteId> leaving) {}

    private final Set<SiteId> announced;
    private final Map<SiteId, Set<String>> listedBy = new HashMap<>();
    /** Jobs did without these under format 3, perhaps wrongly. They count as dropped by every coordinator that lacks them. */
    private final Set<SiteId> dropped;

    /** Reads the register once. */
    public SiteMembership(SiteRegister register) {
        announced = bySite(register, LeaderHandoff.ANNOUNCEMENT).keySet();
        announced.forEach(site -> listedBy.put(site, Set.of()));
        dropped = droppedUnderFormat3(register);
        bySite(register, ENTRY).forEach((site, entry) -> {
            dropped.remove(site);
            if (entry.length == 0) {
                listedBy.remove(site);
            } else {
                listedBy.put(
                        site, new String(entry, StandardCharsets.UTF_8).lines().collect(Collectors.toSet()));
            }
        });
    }

    /** The members that have said what they hold. Every leader needs them, whatever it lists. */
    Set<SiteId> needed() {
        return announced.stream().filter(listedBy::containsKey).collect(Collectors.toSet());
    }

    /**
     * @param lists what each coordinator that has just answered lists, the leader included
     * @param coordinators how many there are in all
     */
    public Change review(String leader, Map<String, List<SiteId>> lists, int coordinators) {
        Map<String, byte[]> entries = new HashMap<>();
        Set<SiteId> leaving = new HashSet<>();
        Set<SiteId> sites = new HashSet<>(listedBy.keySet());
        sites.addAll(lists.get(leader));
        for (SiteId site : sites) {
            Set<String> before = listedBy.getOrDefault(site, Set.of());
            Set<String> listing = new TreeSet<>(lists.keySet());
            listing.removeIf(coordinator -> !lists.get(coordinator).contains(site));
            if (listing.isEmpty()) {
                long droppers = dropped.contains(site)
                        ? lists.size()
                        : before.stream().filter(lists::containsKey).count();
                if (lists.size() == coordinators || 2 * droppers > coordinators) {
                    entries.put(ENTRY + site, new byte[0]);
                    leaving.add(site);
                }
            } else if (!before.containsAll(listing)) {
                listing.addAll(before);
                entries.put(ENTRY + site, String.join("\n", listing).getBytes(StandardCharsets.UTF_8));
            }
        }
        return new Change(entries, leaving);
    }

    private Set<SiteId> droppedUnderFormat3(SiteRegister register) {
        Map<SiteId, byte[]> listings = bySite(register, OLD_LISTING);
        Set<SiteId> sites = new HashSet<>(listings.isEmpty() ? Set.of() : announced);
        sites.removeIf(site -> listings.containsKey(site) && listings.get(site)[0] != 0);
        return sites;
    }

    private static Map<SiteId, byte[]> bySite(SiteRegister register, String prefix) {
        return register.withPrefix(prefix).entrySet().stream()
                .collect(Collectors.toMap(
                        entry -> new SiteId(entry.getKey().substring(prefix.length())), Map.Entry::getValue));
    }
}
