package org.larkspur.site.store;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Optional;

/**
 * What an owner asks of one publication.
 *
 * @param folder empty to give the rows that the site has a date, and change nothing else
 * @param asOf the day up to which the rows are complete, if the owner states it
 * @param dryRun whether the site only says what it would do
 */
public record PublishRequest(Optional<Path> folder, Mode mode, Optional<LocalDate> asOf, boolean dryRun) {
    public static final String AS_OF_FLAG = "--as-of";
    public static final String DRY_RUN_FLAG = "--dry-run";
    public static final String ERASE_FLAG = "--erase";

    /** What a file does to its dataset. */
    public enum Mode {
        /** Replaces it, unless rows or columns would be lost. */
        REPLACE,
        REPLACE_WITH_DROPS,
        APPEND,
        /** Replaces it, and the rows that it lacks go from every earlier version too. */
        ERASE;

        DroppedRows drops() {
            return this == REPLACE_WITH_DROPS || this == ERASE ? DroppedRows.ALLOW : DroppedRows.REFUSE;
        }
    }

    public static PublishRequest of(Path folder, Mode mode) {
        return new PublishRequest(Optional.of(folder), mode, Optional.empty(), false);
    }

    public static PublishRequest dating(LocalDate asOf) {
        return new PublishRequest(Optional.empty(), Mode.REPLACE, Optional.of(asOf), false);
    }
}
