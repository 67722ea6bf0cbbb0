package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableImporterTest {
    @TempDir
    Path root;

    @Test
    void aFormatHoldsForLaterVersionsAndAcrossARestart() throws Exception {
        Disks disks = new Disks(root);
        Path first = parts("first", "1,5;7");
        Files.writeString(first.resolve("loans.format.json"), "{\"decimal\": \",\"}");
        try (SiteStore store = SiteStore.open(disks.settings(Duration.ZERO), first)) {
            assertThat(Disks.firstCell(store.current(), "loans")).isEqualTo(1.5);
        }
        try (SiteStore store = SiteStore.open(disks.settings(Duration.ZERO), first)) {
            store.publishAndReport(parts("next", "1.234;7"), DroppedRows.ALLOW);
            assertThat(Disks.firstCell(store.current(), "loans")).isEqualTo(1234);
        }
    }

    @Test
    void aFormatOutlastsTheListOfVersionsOfARunningSite() throws Exception {
        Disks disks = new Disks(root);
        Path first = parts("first", "1,5;7");
        Files.writeString(first.resolve("loans.format.json"), "{\"decimal\": \",\", \"missing\": [\"-999\"]}");
        Path list = disks.marks().resolve("publications.json");
        try (SiteStore store = SiteStore.open(disks.settings(Duration.ZERO), first)) {
            Files.delete(list);
            store.publishAndReport(parts("next", "-999;7"), DroppedRows.ALLOW);
            assertThat(Disks.firstCell(store.current(), "loans")).isNaN();

            Files.delete(list);
            store.upkeep(0);
            assertThat(list).exists();
        }
    }

    @Test
    void aFormatThatChangedNoRowOutlastsAnOldListOfVersions() throws Exception {
        Disks disks = new Disks(root);
        Path first = parts("first", "1;7");
        Path list = disks.marks().resolve("publications.json");
        try (SiteStore store = SiteStore.open(disks.settings(Duration.ZERO), first)) {
            byte[] old = Files.readAllBytes(list);
            Files.writeString(first.resolve("loans.format.json"), "{\"missing\": [\"-999\"]}");
            store.publish(first);
            Files.write(list, old);
        }
        try (SiteStore store = SiteStore.open(disks.settings(Duration.ZERO), first)) {
            store.publishAndReport(parts("next", "-999;7"), DroppedRows.ALLOW);
            assertThat(Disks.firstCell(store.current(), "loans")).isNaN();
        }
    }

    @Test
    void aDecimalCommaAmongCommasHoldsForAVersionWithoutDecimals() throws Exception {
        Path first = Files.createDirectory(root.resolve("first"));
        Path next = Files.createDirectory(root.resolve("next"));
        Files.writeString(first.resolve("loans.csv"), "a,b\n" + "\"12.500,25\",7\n".repeat(80));
        Files.writeString(next.resolve("loans.csv"), "a,b\n" + "12.500,7\n".repeat(80));
        try (SiteStore store = SiteStore.open(new Disks(root).settings(Duration.ZERO), first)) {
            store.publishAndReport(next, DroppedRows.ALLOW);
            assertThat(Disks.firstCell(store.current(), "loans")).isEqualTo(12_500);
        }
    }

    private Path parts(String version, String row) throws IOException {
        Path folder = Files.createDirectories(root.resolve(version).resolve("loans"));
        for (String part : new String[] {"part-0.csv", "part-1.csv"}) {
            Files.writeString(folder.resolve(part), "a;b\n" + (row + "\n").repeat(40));
        }
        return folder.getParent();
    }
}
