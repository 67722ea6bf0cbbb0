package org.larkspur.site.store;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/**
 * Where a store lives.
 *
 * @param folder on the state disk
 * @param archiveFolder off the state disk
 * @param threshold the policy's, as it stands
 * @param grace how long all versions stay after a start, so that the jobs that had pinned them can pin them again
 * @param logFolders those of the boundary log, where the number of the last publication is noted too
 * @param needsApprovals whether the policy, as it stands, admits only some scripts
 * @param currency that of its amounts, or empty
 * @param trial whether it takes an export without a control total, a currency or stated kinds
 * @param isLinked whether the policy, as it stands, names a dataset under {@code links}
 * @param declared the policy's segments and outcomes, as they stand
 */
public record StoreSettings(
        SiteId site,
        Path folder,
        Path archiveFolder,
        Secret keyDigestSecret,
        Secret siteSecret,
        IntSupplier threshold,
        Duration grace,
        List<Path> logFolders,
        BooleanSupplier needsApprovals,
        String currency,
        boolean trial,
        Predicate<DatasetName> isLinked,
        Supplier<? extends Declarations> declared) {
    /** For a store whose policy declares no segment or outcome. */
    public StoreSettings(
            SiteId site,
            Path folder,
            Path archiveFolder,
            Secret keyDigestSecret,
            Secret siteSecret,
            IntSupplier threshold,
            Duration grace,
            List<Path> logFolders,
            BooleanSupplier needsApprovals,
            String currency,
            boolean trial,
            Predicate<DatasetName> isLinked) {
        this(
                site,
                folder,
                archiveFolder,
                keyDigestSecret,
                siteSecret,
                threshold,
                grace,
                logFolders,
                needsApprovals,
                currency,
                trial,
                isLinked,
                () -> Declarations.NONE);
    }

    /** For a store that links nothing. */
    public StoreSettings(
            SiteId site,
            Path folder,
            Path archiveFolder,
            Secret keyDigestSecret,
            Secret siteSecret,
            IntSupplier threshold,
            Duration grace,
            List<Path> logFolders,
            BooleanSupplier needsApprovals,
            String currency,
            boolean trial) {
        this(
                site,
                folder,
                archiveFolder,
                keyDigestSecret,
                siteSecret,
                threshold,
                grace,
                logFolders,
                needsApprovals,
                currency,
                trial,
                _ -> false);
    }

    /** For a trial's store that has no boundary log beside it, and admits any script. */
    public StoreSettings(
            SiteId site,
            Path folder,
            Path archiveFolder,
            Secret keyDigestSecret,
            Secret siteSecret,
            IntSupplier threshold,
            Duration grace) {
        this(
                site,
                folder,
                archiveFolder,
                keyDigestSecret,
                siteSecret,
                threshold,
                grace,
                List.of(),
                () -> false,
                "",
                true);
    }

    public StoreSettings declaring(Supplier<? extends Declarations> policy) {
        return new StoreSettings(
                site,
                folder,
                archiveFolder,
                keyDigestSecret,
                siteSecret,
                threshold,
                grace,
                logFolders,
                needsApprovals,
                currency,
                trial,
                isLinked,
                policy);
    }
}
