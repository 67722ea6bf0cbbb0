package org.larkspur.site;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.ingest.CurrencyNames;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.protocol.disk.PrivateFolder;
import org.larkspur.site.boundary.KeptSegments;

/**
 * What a site's operator decides, as one JSON file. Only {@code stateDir} may be lost without harm.
 *
 * @param stateDir the imported data and the spill space, all of which can be rebuilt
 * @param sourceDir the first version's {@code <dataset>.parquet} or {@code .csv} files
 * @param boundaryLogCopy the boundary log's second copy, outside {@code stateDir}
 * @param boundaryLogArchives folders that each receive the log's old segments, compressed; with none, they stay in the log.
 *     An archive gains a log that stops growing, and one burst's lines were 3.9 times smaller there. There is none unless
 *     the operator names one, because an auditor must then be given that folder too. Name one at a site that runs for
 *     long. See journal/0290
 * @param markDir what a site with an old or empty disk must still know: its fence, what it has published, and the
 *     ranges of rows that it has served under masks
 * @param keyDigestSecret a file of random bytes that all sites share and no coordinator holds
 * @param siteSecret a file of random bytes that only this site holds; it keys version names and random folds, and admits
 *     publications
 * @param partners where to dial for masked exchange. With none, that module is not loaded. A site opens a port only if it
 *     finds its own name here. They gain products of two sites' columns, and are left out by default so that the site
 *     has no code that sends masked rows. List them when the policy opts in: {@code SitePolicy} has the cost. See
 *     journal/0005 and journal/0280
 * @param memoryBytes the budget for all that grows with rows
 * @param diskShare of the free space under {@code stateDir}, that the spill may count on; 1 unless sites share a disk
 * @param http where health, metrics and publication are served
 * @param currency the ISO code of its amounts. While it is empty the site serves what it has, and only a trial publishes
 * @param trial whether it takes an export whose rows, currency and kinds nobody has stated. That lets a local cluster take plain files.
 *     It is off because a subtotal or a copied part may then count as loans. Leave it off at a real site. See journal/5100
 */
public record SiteConfig(
        String name,
        Path stateDir,
        Path sourceDir,
        Path boundaryLog,
        Path boundaryLogCopy,
        List<Path> boundaryLogArchives,
        Path markDir,
        Path policyFile,
        Tls tls,
        Path keyDigestSecret,
        Path siteSecret,
        List<Coordinator> coordinators,
        List<Partner> partners,
        long memoryBytes,
        double diskShare,
        int scanThreads,
        Http http,
        String currency,
        boolean trial) {

    /** PEM files. */
    public record Tls(Path certificate, Path privateKey, Path authority) {}

    /** @param name must be the name in the coordinator's certificate */
    public record Coordinator(String name, String host, int port) {}

    /**
     * @param name must be the name in the partner's certificate
     * @param deals whether it is a dealer of joined sums
     */
    public record Partner(String name, String host, int port, boolean deals) {}

    public record Http(String host, int port) {}

    public SiteConfig {
        coordinators = List.copyOf(coordinators);
        partners = List.copyOf(partners);
        boundaryLogArchives = List.copyOf(boundaryLogArchives);
        if (memoryBytes <= 0 || scanThreads <= 0) {
            throw new IllegalArgumentException("memory_bytes and scan_threads must be positive");
        }
        if (!(diskShare > 0 && diskShare <= 1)) {
            throw new IllegalArgumentException("diskShare must be above 0, and at most 1");
        }
        if (!currency.isEmpty() && !CurrencyNames.isCode(currency)) {
            throw new IllegalArgumentException("currency must be an ISO 4217 code, such as \"EUR\"");
        }
        if (lies(boundaryLogCopy, stateDir) || lies(markDir, stateDir) || lies(boundaryLogCopy, boundaryLog)) {
            throw new IllegalArgumentException(
                    "boundary_log_copy and mark_dir must lie outside state_dir, and the log's copies apart");
        }
        if (boundaryLogArchives.stream().anyMatch(archive -> lies(archive, stateDir))) {
            throw new IllegalArgumentException("boundary_log_archives must lie outside state_dir");
        }
    }

    public static SiteConfig read(Path file) throws IOException {
        return JsonFile.read(
                file,
                SiteConfig.class,
                Map.of(
                        "partners[].deals",
                        false,
                        "disk_share",
                        1,
                        "boundary_log_archives",
                        List.of(),
                        "currency",
                        "",
                        "trial",
                        false));
    }

    public void write(Path file) throws IOException {
        JsonFile.write(file, this);
    }

    @JsonIgnore
    public SiteId site() {
        return new SiteId(name);
    }

    /** A dealer reads no files of rows. */
    @JsonIgnore
    boolean isDealer() {
        return partners.stream().anyMatch(partner -> partner.deals && partner.name.equals(name));
    }

    /** Before anything is written in them. */
    void makeFoldersPrivate() throws IOException {
        PrivateFolder.forOwner(stateDir);
        PrivateFolder.forOwner(markDir);
    }

    KeptSegments keptSegments() {
        return new KeptSegments(boundaryLog, boundaryLogCopy, boundaryLogArchives, markDir);
    }

    private static boolean lies(Path path, Path within) {
        return path.toAbsolutePath()
                .normalize()
                .startsWith(within.toAbsolutePath().normalize());
    }

    /** Each has a share of 12 MiB outside the heap, for its copies of blocks and tiles. A site with little memory has room for few. */
    int affordableScanThreads() {
        return (int) Math.min(scanThreads, 9 + memoryBytes / (32 << 20));
    }
}
