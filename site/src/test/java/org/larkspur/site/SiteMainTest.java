package org.larkspur.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ConnectException;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.ingest.ImportException;
import org.larkspur.protocol.identity.Authority;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.boundary.LogHead;
import org.larkspur.site.boundary.MissingLine;
import org.larkspur.site.boundary.RecordedLoss;
import org.larkspur.site.boundary.Release;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.store.PublishRequest;
import org.larkspur.site.store.PublishRequest.Mode;
import org.larkspur.site.store.Published;

/** A site as its operator meets it: a process, with no coordinator in reach. */
@Timeout(180)
class SiteMainTest {
    private final HttpClient http = HttpClient.newHttpClient();
    private final List<Process> started = new ArrayList<>();

    @TempDir
    Path root;

    private SiteConfig config;

    @BeforeEach
    void configure() throws IOException {
        Authority.create().issueToSite("lender-01").save(root);
        SitePolicy.OPEN.write(root.resolve("policy.json"));
        try (ServerSocket free = new ServerSocket(0)) {
            config = new SiteConfig(
                    "lender-01",
                    root.resolve("state"),
                    loans("source", 1),
                    root.resolve("log"),
                    root.resolve("log-copy"),
                    List.of(),
                    root.resolve("marks"),
                    root.resolve("policy.json"),
                    new SiteConfig.Tls(root.resolve("cert.pem"), root.resolve("key.pem"), root.resolve("ca.pem")),
                    Files.writeString(root.resolve("shared.key"), "known to all the sites"),
                    Files.writeString(root.resolve("own.key"), "known only to this site"),
                    List.of(),
                    List.of(),
                    64 << 20,
                    1,
                    1,
                    new SiteConfig.Http("127.0.0.1", free.getLocalPort()),
                    "",
                    true);
        }
        config.write(root.resolve("site.json"));
    }

    @AfterEach
    void stop() {
        started.forEach(site -> site.destroyForcibly().onExit().join());
        http.close();
    }

    @Test
    void publishesAndStillServesThatVersionAfterAKillAndALostDisk() throws Exception {
        Process site = start();
        Published published = SiteAdmin.publish(config, PublishRequest.of(loans("next", 2), Mode.REPLACE));
        assertThat(published.summary())
                .isEqualTo(
                        "Replaced: loans (100 rows before, 100 now: 0 dropped, 0 added, 100 changed), 100 rows read");
        DataVersion second = published.version();
        assertThat(get("/health")).contains(second.name());
        assertThat(get("/metrics"))
                .containsPattern("(?m)^larkspur_site_row_memory_peak_bytes \\d")
                .containsPattern("(?m)^larkspur_site_intermediates 0")
                .containsPattern("(?m)^larkspur_site_scanned_bytes_total \\d")
                .containsPattern("(?m)^larkspur_site_cpu_seconds_total \\d");
        assertThat(output(start())).contains("error: lender-01 is running already");

        site.destroyForcibly().waitFor();
        Files.move(config.stateDir(), root.resolve("lost"));
        site = start();
        await(() -> get("/health").contains(second.name()));

        site.destroy();
        site.waitFor();
        assertThat(config.boundaryLog().resolve("head.seal")).exists();
    }

    @Test
    void doesNotConfirmANewDatasetOfWhichNoLeaderKnows() throws Exception {
        start();
        Path next = loans("next", 2);
        Files.move(next.resolve("loans.csv"), next.resolve("margins.csv"));

        assertThatThrownBy(() -> SiteAdmin.publish(config, PublishRequest.of(next, Mode.REPLACE)))
                .hasMessageContaining("no leading coordinator has confirmed its new datasets");
        assertThat(SiteAdmin.publish(config, PublishRequest.of(loans("later", 3), Mode.REPLACE))
                        .summary())
                .doesNotContain("margins");
    }

    @Test
    void doesNotServeAStoreThatWasMadeBeforeTheLogWasPutBack() throws Exception {
        Process site = start();
        SiteAdmin.publish(config, PublishRequest.of(loans("next", 2), Mode.REPLACE));
        site.destroy();
        site.waitFor();
        new RecordedLoss(config.site(), config.boundaryLog(), config.boundaryLogCopy())
                .write(Optional.of(new LogHead(7, "0".repeat(64))), "a fire");

        assertThat(output(start())).contains("was begun anew without its log");
    }

    @Test
    void doesNotTakeFoldersThatLostTheirFilesForItsOperatorsConfirmation() throws Exception {
        new RecordedLoss(config.site(), config.boundaryLog(), config.boundaryLogCopy())
                .write(Optional.of(new LogHead(7, "0".repeat(64))), "a fire");
        Path archive = Files.createDirectories(config.markDir().resolve("store/archive"));
        assertThat(output(start())).contains("its mark_dir is lost");

        Files.delete(archive);
        Path rows = config.sourceDir().resolve("loans.csv");
        String sound = Files.readString(rows);
        Files.writeString(rows, sound + "100,spoilt\n");
        assertThat(output(start())).contains("is not a number");

        Files.writeString(rows, sound);
        start();
        assertThat(SiteAdmin.publish(config, PublishRequest.of(loans("next", 2), Mode.REPLACE))
                        .summary())
                .isEqualTo(
                        "Replaced: loans (100 rows before, 100 now: 0 dropped, 0 added, 100 changed), 100 rows read");
    }

    @Test
    void refusesBadDataAndStrangers() throws Exception {
        start();
        Path bad = loans("bad", 2);
        Files.writeString(bad.resolve("loans.csv"), "7,3\n", StandardOpenOption.APPEND);
        assertThatThrownBy(() -> SiteAdmin.publish(config, PublishRequest.of(bad, Mode.REPLACE)))
                .isInstanceOf(ImportException.class)
                .hasMessageStartingWith(bad.resolve("loans.csv") + ": column 'key' has a duplicate");

        String before = get("/health");
        HttpRequest forged = HttpRequest.newBuilder(address("/publish"))
                .header("Authorization", SiteAdmin.proof(config, bad.toString()))
                .POST(BodyPublishers.ofString(loans("good", 2).toString()))
                .build();
        assertThat(http.send(forged, BodyHandlers.discarding()).statusCode()).isEqualTo(403);
        assertThat(get("/health")).isEqualTo(before);
    }

    @Test
    void healsATableThatIsDamagedWhileItRuns() throws Exception {
        start();
        await(() -> get("/health").contains("serving"));
        String healthy = get("/health");
        Path table;
        try (Stream<Path> tables = Files.list(config.stateDir().resolve("store/tables"))) {
            table = tables.findAny().orElseThrow();
        }
        byte[] sound = Files.readAllBytes(table);
        Files.write(table, new byte[] {1, 2, 3}, StandardOpenOption.WRITE);
        await(() -> Arrays.equals(Files.readAllBytes(table), sound)
                && get("/health").equals(healthy));
    }

    @Test
    void aBadFirstVersionEndsTheSiteWithOneLine() throws Exception {
        Path file = Files.writeString(config.sourceDir().resolve("loans.csv"), "a,a\n1,2\n");
        assertThat(output(start()))
                .contains("error: " + file + ": column 'a' appears twice\n")
                .doesNotContain("\tat ");
    }

    @Test
    void aSiteWhoseOldSegmentsHaveVanishedWaitsUntilTheLossIsRecorded() throws Exception {
        try (BoundaryLog log = BoundaryLog.open(config.site(), config.boundaryLog(), config.boundaryLogCopy())) {
            log.append(Collections.nCopies(3, Release.control("coordinator-1", "heartbeat", new byte[1])))
                    .join();
        }
        List<Path> copies = List.of(config.boundaryLog(), config.boundaryLogCopy());
        String segment = "%018d.jsonl";
        List<String> lines = Files.readAllLines(config.boundaryLog().resolve(segment.formatted(1)));
        for (Path copy : copies) {
            for (int seq = 1; seq <= 3; seq++) {
                Files.writeString(copy.resolve(segment.formatted(seq)), lines.get(seq - 1) + "\n");
            }
        }
        Files.createDirectories(config.markDir().resolve("store"));
        assertThat(config.keptSegments().loss()).isEmpty();
        for (Path copy : copies) {
            Files.delete(copy.resolve(segment.formatted(1)));
        }

        assertThat(output(start())).contains("error: lines 1 to 1 of the boundary log");

        SiteAdmin.recordLogLoss(config, "a careless script");
        start();
        await(() -> get("/health").contains("serving"));
    }

    @Test
    void aSecondLossTakesAnotherNumberThoughTheLogWasPutBackToBeforeTheFirst() throws Exception {
        Files.createDirectories(config.markDir());
        new MissingLine(config.markDir()).note(new LogHead(7, "0".repeat(64)));
        long first = SiteAdmin.recordLogLoss(config, "a fire");
        for (Path copy : List.of(config.boundaryLog(), config.boundaryLogCopy())) {
            Files.move(copy, Path.of(copy + ".gone"));
        }

        assertThat(SiteAdmin.recordLogLoss(config, "another")).isGreaterThan(first);
    }

    @Test
    void closesTheFoldersThatAnEarlierReleaseLeftOpenButLeavesTheLogToItsGroup() throws Exception {
        List<Path> folders =
                List.of(config.stateDir(), config.markDir(), config.boundaryLog(), config.boundaryLogCopy());
        for (Path folder : folders) {
            Files.setPosixFilePermissions(Files.createDirectory(folder), PosixFilePermissions.fromString("rwxr-xr-x"));
        }

        start();
        await(() -> get("/health").contains("serving"));

        assertThat(folders)
                .map(folder -> PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)))
                .containsExactly("rwx------", "rwx------", "rwxr-x---", "rwxr-x---");
    }

    private Process start() throws IOException {
        Process site = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-modules=jdk.incubator.vector",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SiteMain.class.getName(),
                        root.resolve("site.json").toString())
                .redirectErrorStream(true)
                .redirectOutput(root.resolve("output-" + started.size()).toFile())
                .start();
        started.add(site);
        return site;
    }

    private String output(Process failing) throws IOException, InterruptedException {
        assertThat(failing.waitFor()).isEqualTo(1);
        return Files.readString(root.resolve("output-" + started.indexOf(failing)));
    }

    private Path loans(String folder, int value) throws IOException {
        Path path = Files.createDirectory(root.resolve(folder));
        Files.writeString(
                path.resolve("loans.csv"),
                IntStream.range(0, 100)
                        .mapToObj(key -> key + "," + value + "\n")
                        .collect(Collectors.joining("", "key,a\n", "")));
        return path;
    }

    private String get(String path) throws IOException, InterruptedException {
        try {
            return http.send(HttpRequest.newBuilder(address(path)).build(), BodyHandlers.ofString())
                    .body();
        } catch (ConnectException e) {
            return "not listening";
        }
    }

    private URI address(String path) {
        return URI.create("http://127.0.0.1:" + config.http().port() + path);
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(50);
        }
    }
}
