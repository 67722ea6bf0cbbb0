package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Predicate;
import org.larkspur.protocol.codec.NumberedVersion;

/**
 * The latest publication that one of the site's disks or the ledger has seen, and that the site's own record lacks. Until the site has
 * those very rows and schemas again, or its operator has given them up, it serves nothing and deletes nothing.
 */
final class MissedPublication {
    private final VersionFiles files;
    private final Path folder;
    private Optional<NumberedVersion> missed = Optional.empty();

    MissedPublication(VersionFiles files, Path archiveFolder) {
        this.files = files;
        this.folder = archiveFolder;
    }

    /** Waits for no disk, and returns whether this is news. */
    synchronized boolean compareWith(NumberedVersion seen) {
        if (files.record().follows(seen)
                || missed.filter(known -> known.number() >= seen.number()).isPresent()) {
            return false;
        }
        missed = Optional.of(seen);
        return true;
    }

    synchronized Optional<NumberedVersion> get() {
        return missed;
    }

    /** What the site lacks and what its operator can do, unless it lacks nothing. Waits for no disk. */
    Optional<String> complaint() {
        NumberedVersion own = files.record().latest();
        return get().filter(seen -> !seen.hasContentOf(own))
                .map(seen ->
                        "the site has published %s, but %s has only %s, so nothing is served and nothing is deleted. Stop the site and put back a newer mark_dir or state_dir, or publish the missing rows again, with their .json files. To go on without them%s, %srun: touch %s"
                                .formatted(
                                        seen.describe(),
                                        folder.resolve(VersionFiles.LIST),
                                        seen.version().equals(own.version())
                                                ? "those rows under another schema or format"
                                                : own.describe(),
                                        seen.number() == VersionRecord.UNNUMBERED
                                                ? ", or if you replaced that version before the upgrade and no disk was put back"
                                                : "",
                                        lacksAnErasure(seen)
                                                ? "first erase again the rows that were erased meanwhile, with %s, and then "
                                                        .formatted(PublishRequest.ERASE_FLAG)
                                                : "",
                                        consentTo(seen)));
    }

    /** Writes down that the publication is missed, or that it no longer is. Only for the thread that may change the disks. */
    void settle() throws IOException {
        Optional<NumberedVersion> seen = get();
        if (seen.isEmpty()) {
            return;
        }
        VersionRecord record = files.record();
        if (seen.get().hasContentOf(record.latest())
                || (Files.exists(consentTo(seen.get())) && !lacksAnErasure(seen.get()))) {
            files.update(record.superseding(seen.get()));
            synchronized (this) {
                missed = missed.filter(Predicate.not(files.record()::follows));
            }
            Files.deleteIfExists(consentTo(seen.get()));
        } else if (!record.equals(record.missing(seen))) {
            files.update(record.missing(seen));
        }
    }

    /** To accept that loss would serve erased rows again. */
    private boolean lacksAnErasure(NumberedVersion seen) {
        return seen.version().erasures() > files.record().latest().version().erasures();
    }

    private Path consentTo(NumberedVersion seen) {
        return folder.resolve("accept-loss-of-" + seen.version());
    }
}
