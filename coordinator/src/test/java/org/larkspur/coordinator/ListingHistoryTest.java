package org.larkspur.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Listing;

class ListingHistoryTest {
    private static final SiteId NORTH = new SiteId("north");
    private static final SiteId WEST = new SiteId("west");

    @TempDir
    Path marks;

    @Test
    void eachChangeIsDatedOnceAndAfterTheLast() throws IOException {
        assertThat(startAt(100, "north")).isEqualTo(Map.of(NORTH, Listing.FROM_THE_START));
        assertThat(startAt(200, "north", "west")).containsEntry(WEST, new Listing(true, 200));
        assertThat(startAt(300, "west"))
                .isEqualTo(Map.of(NORTH, new Listing(false, 300), WEST, new Listing(true, 200)));
        assertThat(startAt(50, "north", "west")).containsEntry(NORTH, new Listing(true, 301));
    }

    @Test
    void aDamagedFileIsBegunAnew() throws IOException {
        Files.writeString(marks.resolve("sites.json"), "{");

        assertThat(startAt(100, "north")).isEqualTo(Map.of(NORTH, Listing.FROM_THE_START));
    }

    @Test
    void soIsOneWithANameThatNoSiteCanHave() throws IOException {
        startAt(100, "north");
        Path file = marks.resolve("sites.json");
        Files.writeString(file, Files.readString(file).replace("north", "/orth"));

        assertThat(startAt(200, "north")).isEqualTo(Map.of(NORTH, Listing.FROM_THE_START));
    }

    /** The site may have been listed again elsewhere while this coordinator was down. */
    @Test
    void aRemovalDatesFromTheEditAndNotFromTheNextStart() throws IOException {
        startAt(100, "north", "west");

        assertThat(ListingHistory.update(marks, List.of("north"), Instant.ofEpochMilli(200), Instant.ofEpochMilli(900)))
                .containsEntry(WEST, new Listing(false, 200));
    }

    private Map<SiteId, Listing> startAt(long millis, String... listed) throws IOException {
        return ListingHistory.update(
                marks, List.of(listed), Instant.ofEpochMilli(millis), Instant.ofEpochMilli(millis));
    }
}
