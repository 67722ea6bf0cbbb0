package org.larkspur.site.migration;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.site.store.Publication;
import org.larkspur.site.store.StoreSettings;
import org.larkspur.site.store.VersionArchive;
import org.larkspur.site.store.VersionFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** From format 5 to format 6, in which publications have numbers, and the list of versions and the history have checksums. */
final class NumberPublications {
    private static final Logger LOG = LoggerFactory.getLogger(NumberPublications.class);

    /** @param publications oldest first */
    record Index(int format, List<Publication> publications) {}

    /** @param tables the latest first */
    record History(int format, List<Publication.Part> tables) {}

    private NumberPublications() {}

    static void run(StoreSettings settings) throws IOException {
        Path folder = settings.archiveFolder();
        List<Publication> listed = read(folder.resolve(VersionFiles.LIST), Index.class)
                .map(Index::publications)
                .orElse(List.of());
        if (listed.isEmpty()) {
            throw new VersionArchive(settings).noSoundList();
        }
        List<Publication.Part> history = read(folder.resolve(VersionFiles.HISTORY), History.class)
                .map(History::tables)
                .orElse(List.of());
        List<Publication> publications = verified(listed, history, settings);
        Files.deleteIfExists(folder.resolve("unconfirmed"));
        VersionFiles.create(folder, publications, history);
    }

    /**
     * A version's name is a checksum of its datasets and tables, and the history has a second copy of the current one. So
     * damage to the list is mended from there, and can be told from a new secret, under which both copies still agree.
     */
    private static List<Publication> verified(
            List<Publication> recorded, List<Publication.Part> history, StoreSettings settings) throws IOException {
        VersionArchive archive = new VersionArchive(settings);
        Publication last = recorded.getLast();
        Map<DatasetName, Publication.Part> latest = new HashMap<>();
        history.forEach(part -> latest.putIfAbsent(part.dataset(), part));
        Publication remembered = Publication.of(latest.values(), settings.siteSecret());
        DataVersion listed = Publication.of(last.parts(), settings.siteSecret()).version();
        if (remembered.version().equals(last.version())
                && (!listed.equals(last.version()) || archive.filesHeld(remembered) > archive.filesHeld(last))) {
            LOG.warn("The list of versions is damaged, and is mended from the history");
            List<Publication> mended = new ArrayList<>(recorded);
            mended.set(mended.size() - 1, remembered);
            return mended;
        } else if (listed.equals(last.version()) || listed.equals(remembered.version())) {
            return recorded;
        }
        throw archive.noSoundList();
    }

    private static <T> Optional<T> read(Path file, Class<T> type) throws IOException {
        if (Files.notExists(file)) {
            return Optional.empty();
        }
        byte[] content = Files.readAllBytes(file);
        try {
            return Optional.of(JsonFile.parse(content, type));
        } catch (IOException _) {
            LOG.warn("{} is damaged", file);
            return Optional.empty();
        }
    }
}
