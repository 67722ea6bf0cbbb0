package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.cli.links.Questions.LOANS;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.Hub;
import org.larkspur.protocol.ProtocolVersion;
import org.larkspur.protocol.identity.Authority;
import org.larkspur.protocol.link.LinkServer;
import org.larkspur.protocol.link.Scheduler;
import org.larkspur.site.SiteConfig;
import org.larkspur.site.SiteNode;
import org.larkspur.site.Workers;
import org.larkspur.site.boundary.LogHead;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.store.OrphanedFiles;

/**
 * Each file and folder that a site keeps is in turn lost, emptied, rolled back, cut short and damaged by a bit. With no coordinator
 * to tell it anything, the site must then have all that it confirmed, or else refuse by name and delete nothing.
 */
@Timeout(600)
class SiteFilesTest {
    private static final long SEED = 47;
    private static final String NAME = "lender-1";

    /** A new kind of file fails the test until it is listed here, and so has been thought about. */
    private static final String KINDS = String.join(
            "|",
            "(log|log-copy)/(\\d{18}\\.jsonl|head\\.seal|last-publication\\.json)",
            "marks/(served-jobs-up-to|fence|holders|ledger-progress|log-kept-from\\.json|served-jobs/\\w+/\\w+)",
            "marks/store/(publications|history)\\.json",
            "marks/store/archive/\\w+\\.(table|rows|segments|schema)",
            "state/store/remembered/\\w+\\.(rows|segments)",
            "state/store/(holders|tables/\\w+\\.table|lists/\\w+\\.(segments|schema)|lists/versions\\.json)");

    private enum Fault {
        LOST,
        EMPTIED,
        ROLLED_BACK,
        CUT_SHORT,
        FLIPPED
    }

    private static Path root;
    private static Path disks;
    private static FolderImage old;
    private static FolderImage present;
    private static DataVersion confirmed;
    private static double[] cells;
    private static LogHead logged;

    @BeforeAll
    static void serveAndAppend(@TempDir Path folder) throws Exception {
        root = folder;
        disks = root.resolve("disks");
        Authority authority = Authority.create();
        authority.issueToSite(NAME).save(root);
        SitePolicy.OPEN.write(root.resolve("policy.json"));
        Files.writeString(root.resolve("secret"), "sixteen bytes or more");
        Files.writeString(loans("source", 0).resolve("loans.format.json"), "{\"missing\": [\"-999\"]}");
        try (Hub hub = new Hub(List.of(new SiteId(NAME)), new MemoryRegister(), Scheduler.system());
                LinkServer server = LinkServer.listen(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        authority.issueToCoordinator(Simulation.FIRST, List.of()),
                        hub,
                        new ProtocolVersion())) {
            hub.lead(1);
            SiteConfig config =
                    config(List.of(new SiteConfig.Coordinator(Simulation.FIRST, "127.0.0.1", server.port())));
            try (SiteNode site = SiteNode.start(config, Workers.NONE)) {
                runAJob(hub, site, "before");
            }
            old = FolderImage.of(disks);
            hub.lead(2);
            try (SiteNode site = SiteNode.start(config, Workers.NONE)) {
                confirmed = site.store().append(loans("month", 100)).version();
                cells = cellsOf(site);
                runAJob(hub, site, "after");
                logged = site.log().head();
            }
        }
        present = FolderImage.of(disks);
    }

    @Test
    void everyKindOfFileIsKnown() {
        assertThat(present.files().keySet())
                .map(file -> disks.relativize(file).toString())
                .allMatch(name -> name.matches(KINDS));
    }

    @TestFactory
    Stream<DynamicTest> oneFaultLosesNothing() {
        Stream<Path> folders = present.folders().stream().filter(folder -> !folder.equals(disks));
        return Stream.concat(folders, present.files().keySet().stream())
                .flatMap(path -> Stream.of(Fault.values())
                        .map(fault -> DynamicTest.dynamicTest(disks.relativize(path) + " " + fault, () -> {
                            present.restore(disks);
                            inflict(fault, path);
                            refusal().ifPresent(words -> {
                                assertThat(disks.relativize(path).toString())
                                        .as("%s: %s", fault, words)
                                        .matches("marks(/store|/fence)?");
                                assertThat(words)
                                        .contains(disks.resolve("marks").toString());
                            });
                        })));
    }

    @ParameterizedTest
    @ValueSource(strings = {"state", "state/store/lists/versions.json"})
    void theLogsFolderShowsThatBothOtherDisksAreOld(String alsoOld) throws IOException {
        present.restore(disks);
        old.restore(disks.resolve("marks"));
        old.restore(disks.resolve(alsoOld));
        for (int start = 0; start < 2; start++) {
            assertThat(refusal().orElseThrow()).contains("'loans': 200 rows", "'loans': 100 rows", "touch ");
        }
        present.restore(disks.resolve("state"));
        assertThat(refusal()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSiteThatIsToldToStartAnewDoesNotGoBackToItsFirstExport(boolean hasItsStateDisk) throws IOException {
        present.restore(disks);
        for (String lost : hasItsStateDisk ? List.of("marks") : List.of("marks", "state", "log")) {
            FolderImage.delete(disks.resolve(lost));
        }
        Files.createDirectories(disks.resolve("marks/store"));
        if (hasItsStateDisk) {
            assertThat(refusal()).isEmpty();
        } else {
            assertThat(refusal().orElseThrow()).contains("'loans': 200 rows", "'loans': 100 rows");
        }
    }

    @Test
    void theDraftsOfAnImportAreDeletedBeforeTheLogNeedsAnyRoom() throws IOException {
        present.restore(disks);
        Path draft = Files.writeString(disks.resolve("state/store/drafts/open.table"), "fills the disk");
        FolderImage.delete(disks.resolve("log"));
        Files.writeString(disks.resolve("log"), "no log can be written here");
        assertThatThrownBy(() -> SiteNode.start(config(List.of()), Workers.NONE))
                .isInstanceOf(IOException.class);
        assertThat(draft).doesNotExist();
    }

    /** Starts the site. Empty if it serves, in which case it has the rows, the log, and every file of its store twice again. */
    private static Optional<String> refusal() throws IOException {
        Set<Path> before = FolderImage.of(disks).files().keySet();
        Optional<String> refusal;
        try (SiteNode site = SiteNode.start(config(List.of()), Workers.NONE)) {
            site.store().keepOldVersions(site.gateway().policy().keptVersions());
            site.store().upkeep(1L << 40);
            refusal = site.store().behind();
            if (refusal.isEmpty()) {
                assertThat(site.store().current().version()).isEqualTo(confirmed);
                assertThat(cellsOf(site)).isEqualTo(cells);
                assertThat(site.log().shows(logged)).isTrue();
                present.files().forEach((file, content) -> {
                    if (disks.relativize(file).toString().contains("/store/")) {
                        assertThat(file).hasBinaryContent(content);
                    }
                });
            }
        } catch (IOException e) {
            refusal = Optional.of(e.getMessage());
        }
        if (refusal.isPresent()) {
            assertThat(FolderImage.of(disks).files().keySet()).containsAll(before);
        }
        return refusal;
    }

    /** What befalls a folder befalls each file in it. */
    private static void inflict(Fault fault, Path path) throws IOException {
        Random random = new Random(SEED + disks.relativize(path).toString().hashCode());
        switch (fault) {
            case LOST -> FolderImage.delete(path);
            case ROLLED_BACK -> old.restore(path);
            case EMPTIED -> {
                OrphanedFiles.delete(path, Set.of());
                rewrite(path, _ -> new byte[0]);
            }
            case CUT_SHORT -> rewrite(path, bytes -> Arrays.copyOf(bytes, random.nextInt(bytes.length)));
            case FLIPPED ->
                rewrite(path, bytes -> {
                    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                    return bytes;
                });
        }
    }

    private static void rewrite(Path path, UnaryOperator<byte[]> how) throws IOException {
        for (Map.Entry<Path, byte[]> file : FolderImage.of(path).files().entrySet()) {
            if (file.getValue().length > 0) {
                Files.write(file.getKey(), how.apply(file.getValue()));
            }
        }
    }

    private static void runAJob(Hub hub, SiteNode site, String name) throws Exception {
        assertThat(site.store()
                        .ledger()
                        .await(site.store().toAnnounce().publication().number(), Duration.ofMinutes(2)))
                .isTrue();
        try (Federation job = hub.open(Questions.attempt(name), Questions.SUBMISSION, Set.of(LOANS))) {
            assertThat(Questions.ask(job, Questions.firstColumnOf(LOANS))).hasSize(1);
        }
    }

    private static double[] cellsOf(SiteNode site) {
        return site.store().current().tables().get(LOANS).block(0).toArray(ValueLayout.JAVA_DOUBLE);
    }

    private static Path loans(String name, int firstKey) throws IOException {
        Path folder = Files.createDirectory(root.resolve(name));
        Files.writeString(
                folder.resolve("loans.csv"),
                IntStream.range(firstKey, firstKey + 100)
                        .mapToObj(key -> "%d,%d,%d,%d\n".formatted(key, key, key % 7, key % 11))
                        .collect(Collectors.joining("", "key,a,b,c\n", "")));
        return folder;
    }

    private static SiteConfig config(List<SiteConfig.Coordinator> coordinators) {
        return new SiteConfig(
                NAME,
                disks.resolve("state"),
                root.resolve("source"),
                disks.resolve("log"),
                disks.resolve("log-copy"),
                List.of(),
                disks.resolve("marks"),
                root.resolve("policy.json"),
                new SiteConfig.Tls(root.resolve("cert.pem"), root.resolve("key.pem"), root.resolve("ca.pem")),
                root.resolve("secret"),
                root.resolve("secret"),
                coordinators,
                List.of(),
                16 << 20,
                1,
                1,
                new SiteConfig.Http("127.0.0.1", 0),
                "",
                true);
    }
}
