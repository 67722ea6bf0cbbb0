package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The currency of the datasets that were published without one: the first that the site has served them in. It is kept beside
 * their versions, since writing it into those would rename them under running jobs.
 */
record FirstCurrency(StoreSettings settings) {
    private static final Logger LOG = LoggerFactory.getLogger(FirstCurrency.class);
    private static final String FILE = "first-currency.json";

    record Stored(String currency) {}

    /** The one that the site states now, unless it has kept another. Empty if there is neither. */
    String get() throws IOException {
        for (Path file : files()) {
            Optional<Stored> stored = CheckedJson.read(file, Stored.class);
            if (stored.isPresent()) {
                return stored.get().currency();
            }
        }
        return settings.currency();
    }

    /** Before such a dataset is served. Only the mark disk must take it, so that a site with a full state disk still starts. */
    void keep() throws IOException {
        Stored first = new Stored(get());
        if (first.currency().isEmpty()) {
            return;
        } else if (!first.currency().equals(settings.currency())) {
            LOG.warn("Datasets that were stored without a currency stay in {} until they are published again", get());
        }
        for (Path file : files()) {
            try {
                if (!CheckedJson.read(file, Stored.class).equals(Optional.of(first))) {
                    Durable.write(file, CheckedJson.encode(first));
                }
            } catch (IOException e) {
                if (file.equals(files().getFirst())) {
                    throw e;
                }
                LOG.warn("{} cannot be written for now: {}", file, e.toString());
            }
        }
    }

    private List<Path> files() {
        return Stream.concat(Stream.of(settings.archiveFolder(), settings.folder()), settings.logFolders().stream())
                .map(folder -> folder.resolve(FILE))
                .toList();
    }
}
