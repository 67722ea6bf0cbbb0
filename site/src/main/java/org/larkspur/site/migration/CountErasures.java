package org.larkspur.site.migration;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.site.boundary.LoggedLinks;
import org.larkspur.site.store.LendersTerms;
import org.larkspur.site.store.OrphanedFiles;
import org.larkspur.site.store.RangeKeepers;
import org.larkspur.site.store.StoreSettings;

/**
 * Format 8 counts erasures in a version's name. The count begins at 0, so every version keeps its name, and its jobs can be repeated. A
 * partner may have been down for an earlier erasure, so it notes the lenders that it has not heard since.
 */
final class CountErasures {
    private CountErasures() {}

    /** For a mark disk of an earlier format. Its terms lack each lender's threshold and scripts, so they are of no further use. */
    static void run(StoreSettings settings) throws IOException {
        Path marks = settings.archiveFolder();
        Files.deleteIfExists(marks.resolve("last-erasure"));
        // A lender that has withdrawn since must still have its ranges deleted.
        for (Path log : settings.logFolders().stream()
                .filter(Files::isDirectory)
                .limit(1)
                .toList()) {
            for (SiteId partner : LoggedLinks.peersIn(log)) {
                new RangeKeepers(settings).add(partner);
            }
        }
        if (Files.isDirectory(marks.resolve(LendersTerms.FOLDER))
                && Files.notExists(marks.resolve(LendersTerms.UNHEARD))) {
            Durable.move(marks.resolve(LendersTerms.FOLDER), marks.resolve(LendersTerms.UNHEARD));
        }
    }

    /** They may hold erased people, and all can be made again. An old state disk brings them back at any start. */
    static void deleteDerivedFiles(StoreSettings settings) throws IOException {
        for (String name : List.of("links", "certified")) {
            OrphanedFiles.delete(settings.folder().resolve(name), Set.of());
            Files.deleteIfExists(settings.folder().resolve(name));
        }
    }
}
