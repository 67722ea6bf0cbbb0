package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.disk.Durable;

/**
 * The partners that may have this lender's borrowers, as an empty file for each on both disks. If the lender withdraws its opt-in, it
 * calls them until they have deleted its ranges. A partner that it never shared with hears nothing.
 */
public record RangeKeepers(StoreSettings settings) {
    /** Before the first borrower leaves. */
    public void add(SiteId partner) throws IOException {
        for (Path file : filesOf(partner)) {
            if (Files.notExists(file)) {
                Durable.createFolder(file.getParent());
                Durable.write(file, new byte[0]);
            }
        }
    }

    public boolean has(SiteId partner) {
        return filesOf(partner).stream().anyMatch(Files::exists);
    }

    public void remove(SiteId partner) throws IOException {
        for (Path file : filesOf(partner)) {
            Files.deleteIfExists(file);
        }
    }

    private List<Path> filesOf(SiteId partner) {
        return Stream.of(settings.folder(), settings.archiveFolder())
                .map(folder -> folder.resolve("lent-to").resolve(partner.name()))
                .toList();
    }
}
