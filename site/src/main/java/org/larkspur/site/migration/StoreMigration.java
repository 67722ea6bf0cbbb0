package org.larkspur.site.migration;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.site.store.SegmentId;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.StartChecks;
import org.larkspur.site.store.StoreSettings;
import org.larkspur.site.store.UnlistedTable;
import org.larkspur.site.store.VersionFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the steps that a store has not yet taken. A new format adds a step to the list. A step only adds files until it
 * writes its format into the list of versions or the history, and must be able to run again after a kill at any point.
 */
public final class StoreMigration {
    private static final Logger LOG = LoggerFactory.getLogger(StoreMigration.class);

    /** Formats 1 to 3 do not state themselves. */
    private static final int UNSTATED = 3;
    /** The lists of the two formats before it are read as they are. */
    private static final int COUNTS_ERASURES = 8;

    private static final List<Step> STEPS = List.of(
            new Step(5, (settings, sourceDir) -> new TablesIntoSegments(settings, sourceDir).run()),
            new Step(6, (settings, _) -> NumberPublications.run(settings)));

    private record Step(int reaches, Action action) {}

    private interface Action {
        void run(StoreSettings settings, Path sourceDir) throws IOException;
    }

    private StoreMigration() {}

    /** Brings the store up to date, and opens it. */
    public static SiteStore open(StoreSettings settings, Path sourceDir) throws IOException {
        return open(settings, sourceDir, StartChecks.USUAL);
    }

    public static SiteStore open(StoreSettings settings, Path sourceDir, StartChecks checks) throws IOException {
        run(settings, sourceDir);
        return SiteStore.open(settings, sourceDir, unlistedTables(settings), checks);
    }

    /** Without a list of versions nothing can be migrated, but the old tables still tell how many rows the site had. */
    private static List<UnlistedTable> unlistedTables(StoreSettings settings) throws IOException {
        Path folder = settings.folder().resolve("tables");
        List<UnlistedTable> tables = new ArrayList<>();
        if (!SiteStore.hasPublished(settings.archiveFolder()) && Files.isDirectory(folder)) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*.table")) {
                for (Path file : files) {
                    SegmentId name = new SegmentId(file.getFileName().toString().replace(".table", ""));
                    RowMajorTable.at(file)
                            .ifPresent(old -> tables.add(UnlistedTable.inOneFile(name, old.rows(), old.columns())));
                    OldTable.withoutKeys(file)
                            .ifPresent(old -> tables.add(UnlistedTable.inOneFile(name, old.rows(), old.columns())));
                }
            }
        }
        return tables;
    }

    /** Whether an earlier release was the last to use the store. */
    public static boolean isDue(StoreSettings settings) throws IOException {
        return !Files.notExists(settings.archiveFolder().resolve(VersionFiles.LIST)) && !VersionFiles.areIn(settings);
    }

    /** Does nothing to a store that is new, or up to date. */
    public static void run(StoreSettings settings, Path sourceDir) throws IOException {
        Path list = settings.archiveFolder().resolve(VersionFiles.LIST);
        CountErasures.deleteDerivedFiles(settings);
        if (Files.isReadable(list) && Files.isRegularFile(list) && formatOf(list) < COUNTS_ERASURES) {
            CountErasures.run(settings);
        }
        if (!isDue(settings)) {
            return;
        }
        Path history = list.resolveSibling(VersionFiles.HISTORY);
        int listed = formatOf(list);
        VersionFiles.requireKnownFormat(list, listed);
        int format = Files.notExists(history) ? listed : Math.min(listed, formatOf(history));
        for (Step step : STEPS) {
            if (format < step.reaches()) {
                LOG.info("Bringing the store to format {}", step.reaches());
                step.action().run(settings, sourceDir);
            }
        }
    }

    /** A file that does not parse is left to the last step, which does without it or names it. */
    static int formatOf(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        try {
            return JsonFile.parse(content, ObjectNode.class).path("format").asInt(UNSTATED);
        } catch (IOException _) {
            return STEPS.getLast().reaches() - 1;
        }
    }
}
