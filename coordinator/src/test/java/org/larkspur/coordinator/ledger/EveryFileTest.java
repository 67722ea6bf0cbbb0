package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;

/**
 * Each file and folder of a coordinator is in turn lost, emptied, put back, cut short and damaged by a bit. The coordinator
 * must then serve all that it confirmed. Only a lone one that is left without any current copy may refuse, and deletes nothing.
 */
@Execution(ExecutionMode.CONCURRENT)
class EveryFileTest {
    private static final long SEED = Long.getLong("seed", 1);

    /** Every kind of file and folder. A new kind must be added here, and so is harmed like the others. */
    private static final Pattern KNOWN = Pattern.compile(String.join(
                    "|",
                    "mark(/(ledger\\.mark|ledger\\.members|coordinator-\\d\\.witnessed(\\.draft)?))?",
                    "state(/(backup|sites-heard)\\.lock|/ledger)?",
                    "state/ledger/(spare/)?files(/\\p{XDigit}{64})?",
                    "state/ledger/(spare|GROUP/sm)(/ledger\\.db(-wal|-shm)?)?",
                    "state/ledger/GROUP(/in_use\\.lock)?",
                    "state/ledger/GROUP/current(/(raft-meta(\\.conf)?|log_inprogress_\\d+|log_\\d+-\\d+))?")
            .replace("GROUP", LedgerFolder.GROUP.toString()));

    /** Of the newest entries, which the spare may not have yet. */
    private static final Set<String> HOLD_BOTH_COPIES =
            Set.of("state", "state/ledger", "state/ledger/" + LedgerFolder.GROUP);

    enum Harm {
        LOST,
        EMPTIED,
        PUT_BACK,
        CUT_SHORT,
        FLIPPED
    }

    @TempDir
    Path folder;

    private final List<String> jobs = new ArrayList<>();

    @ParameterizedTest
    @EnumSource
    void aLoneCoordinator(Harm harm) throws IOException {
        harmEachFile(1, harm);
    }

    @ParameterizedTest
    @EnumSource
    void oneOfThree(Harm harm) throws IOException {
        harmEachFile(3, harm);
    }

    private void harmEachFile(int coordinators, Harm harm) throws IOException {
        try (Coordinators cluster = new Coordinators(folder, coordinators)) {
            Node node = coordinators == 1
                    ? cluster.leader()
                    : cluster.others(cluster.leader()).getFirst();
            Path machine = node.stateDir.getParent();
            Path old = completeJobsAndCopy(cluster, node, "old");
            node.start();
            if (coordinators == 1) {
                CatchUpTest.cutTheLog(cluster, cluster.leader());
            }
            Path current = completeJobsAndCopy(cluster, node, "current");

            Random random = new Random(SEED + harm.ordinal());
            for (Path each :
                    Folders.named(current, "").stream().skip(1).sorted().toList()) {
                String name = current.relativize(each).toString();
                assertThat(name).matches(KNOWN);
                Folders.copy(current, machine);
                if (befall(harm, machine.resolve(name), old.resolve(name), random)) {
                    assertThatCode(() -> {
                                if (starts(node, coordinators == 1 && HOLD_BOTH_COPIES.contains(name))) {
                                    assertServesAll(cluster, node);
                                }
                            })
                            .as("%s %s, seed %d", name, harm, SEED)
                            .doesNotThrowAnyException();
                }
            }
        }
    }

    /** A reader keeps the write-ahead log from being folded into the database, so it stays as a kill would leave it. */
    private Path completeJobsAndCopy(Coordinators cluster, Node node, String name) throws IOException {
        try (Database reader = Database.toRead(LedgerFolder.in(node.stateDir).database())) {
            Head.readFrom(reader);
            for (int more = 0; more < 2; more++) {
                jobs.add(cluster.leader().ada().complete(jobs.size(), rowsOf(jobs.size())));
            }
            LostDiskTest.awaitServed(node, jobs.getLast());
            node.stop();
            Folders.copy(node.stateDir.getParent(), folder.resolve(name));
        }
        return folder.resolve(name);
    }

    /** @return false if that cannot happen to it */
    private static boolean befall(Harm harm, Path path, Path old, Random random) throws IOException {
        boolean isFolder = Files.isDirectory(path);
        byte[] bytes = isFolder ? new byte[0] : Files.readAllBytes(path);
        if (bytes.length == 0 && (harm == Harm.CUT_SHORT || harm == Harm.FLIPPED)) {
            return false;
        }
        FileUtils.deleteFully(path);
        switch (harm) {
            case LOST -> {}
            case EMPTIED -> {
                var _ = isFolder ? Files.createDirectory(path) : Files.createFile(path);
            }
            case PUT_BACK -> {
                if (Files.isDirectory(old)) {
                    Folders.copy(old, path);
                } else if (Files.exists(old)) {
                    Files.copy(old, path);
                }
            }
            case CUT_SHORT -> Files.write(path, Arrays.copyOf(bytes, placeIn(bytes, random)));
            case FLIPPED -> {
                bytes[placeIn(bytes, random)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                Files.write(path, bytes);
            }
        }
        return true;
    }

    /** Not among the zeros, which are mostly padding. */
    private static int placeIn(byte[] bytes, Random random) {
        int[] used = IntStream.range(0, bytes.length)
                .filter(at -> at == 0 || bytes[at] != 0)
                .toArray();
        return used[random.nextInt(used.length)];
    }

    private void assertServesAll(Coordinators cluster, Node node) throws IOException {
        LostDiskTest.awaitServed(node, jobs.getLast());
        IntStream.range(0, jobs.size()).forEach(seed -> node.ada().assertDrawn(jobs.get(seed), seed, rowsOf(seed)));
        assertThat(node.ledger.jobsOf(new AnalystId("ada"), JobCursor.NEWEST, 100))
                .hasSameSizeAs(jobs);
        cluster.leader();
        node.stop();
    }

    private static boolean starts(Node node, boolean mayRefuse) throws IOException {
        List<Path> results = LedgerFiles.of(node).results();
        try {
            node.start();
            return true;
        } catch (IOException refusal) {
            if (!mayRefuse) {
                throw refusal;
            }
            assertThat(refusal).hasMessageContainingAll(node.stateDir.toString(), LedgerConfig.ACCEPT_LOSS);
            assertThat(LedgerFiles.of(node).results()).isEqualTo(results);
            return false;
        }
    }

    /** Every other result is large enough for a file. */
    private static int rowsOf(int seed) {
        return seed % 2 == 0 ? 10 : 200;
    }
}
