package org.larkspur.coordinator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Listing;
import org.larkspur.protocol.disk.JsonFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Every site that this coordinator has ever listed, by which it tells one that was removed from one not listed yet. */
record ListingHistory(Map<String, Listing> sites) {
    private static final Logger LOG = LoggerFactory.getLogger(ListingHistory.class);

    /**
     * Notes how {@code listed} differs from the list of the last start. In doubt a site is needed, so a removal gets the
     * earliest date that it can have, and an addition the latest.
     */
    static Map<SiteId, Listing> update(Path markDir, List<String> listed, Instant edited, Instant now)
            throws IOException {
        Path file = markDir.resolve("sites.json");
        Optional<Map<String, Listing>> before = read(file);
        Map<String, Listing> after = new TreeMap<>(before.orElse(Map.of()));
        long removedAt = Math.min(edited.toEpochMilli(), now.toEpochMilli());
        after.replaceAll((site, last) -> last.listed() == listed.contains(site)
                ? last
                : last.reversedAt(last.listed() ? removedAt : now.toEpochMilli()));
        Listing added = before.isEmpty() ? Listing.FROM_THE_START : new Listing(true, now.toEpochMilli());
        listed.forEach(site -> after.putIfAbsent(site, added));
        if (!before.equals(Optional.of(after))) {
            JsonFile.write(file, new ListingHistory(after));
        }
        return after.keySet().stream().collect(Collectors.toMap(SiteId::new, after::get));
    }

    private static Optional<Map<String, Listing>> read(Path file) throws IOException {
        if (Files.notExists(file)) {
            return Optional.empty();
        }
        byte[] content = Files.readAllBytes(file);
        try {
            Map<String, Listing> sites =
                    JsonFile.parse(content, ListingHistory.class).sites();
            return Optional.of(sites.keySet().stream()
                    .map(SiteId::new)
                    .collect(Collectors.toMap(SiteId::name, site -> sites.get(site.name()))));
        } catch (IOException | IllegalArgumentException e) {
            LOG.warn("{} is damaged, and is begun anew: {}", file, e.getMessage());
            return Optional.empty();
        }
    }
}
