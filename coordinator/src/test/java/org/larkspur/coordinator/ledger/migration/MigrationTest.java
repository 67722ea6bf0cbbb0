package org.larkspur.coordinator.ledger.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;
import org.larkspur.coordinator.jobs.JobLimits;
import org.larkspur.coordinator.ledger.CatchUpTest;
import org.larkspur.coordinator.ledger.Command;
import org.larkspur.coordinator.ledger.Document;
import org.larkspur.coordinator.ledger.Folders;
import org.larkspur.coordinator.ledger.Job;
import org.larkspur.coordinator.ledger.JobTable;
import org.larkspur.coordinator.ledger.LedgerEntry;
import org.larkspur.coordinator.ledger.LedgerFiles;
import org.larkspur.coordinator.ledger.LedgerFolder;
import org.larkspur.coordinator.ledger.Retention;

@Execution(ExecutionMode.CONCURRENT)
class MigrationTest {
    @TempDir
    Path folder;

    private final OldLedger old = new OldLedger();

    @Test
    void threeLedgersThatAllDifferEndWithEveryResultEverywhere() throws IOException {
        try (Coordinators cluster = emptied(3)) {
            List<Node> nodes = cluster.nodes;
            old.withResults("a", "torn");
            old.run(old.accept("logged", null), 4);
            old.writeTo(ledgerOf(nodes.get(0)));
            new OldLedger().withResults("b", "torn").writeTo(ledgerOf(nodes.get(1)));
            new OldLedger()
                    .withResults("kept")
                    .writeTo(new LedgerFolder(nodes.get(1).stateDir.resolve("kept-jobs-1")));
            OldLedger outvoted = new OldLedger().withResults("c");
            outvoted.accept("queued", "r");
            outvoted.writeTo(ledgerOf(nodes.get(2)));
            Files.createFile(ledgerOf(nodes.get(2)).root().resolve("outvoted"));
            damage(nodes.get(0), "torntorn");
            damage(nodes.get(1), "end of torn");

            start(cluster);
            await().until(() -> Folders.named(folder, InheritedJobs.PREFIX).isEmpty());

            for (Node node : nodes) {
                assertResults(node, "a", "b", "c", "logged", "kept", "torn");
                assertThat(node.ledger.job(new JobId("queued")))
                        .map(Job::outcome)
                        .contains(Job.Outcome.FAILED);
                assertThat(node.ledger.requested(OldLedger.ADA, "r")).isEmpty();
                assertThat(node.ledger.valuesWithPrefix("site").get("site")).containsExactly(7);
            }
        }
    }

    @Test
    void theJobsOfALedgerThatStartsSoLateThatASnapshotReplacesItAreKept() throws IOException {
        try (Coordinators cluster = emptied(3)) {
            Node late = cluster.nodes.getFirst();
            old.withResults("a").writeTo(ledgerOf(late));
            for (Node node : cluster.others(late)) {
                new OldLedger().writeTo(ledgerOf(node));
                node.start();
                Files.createFile(node.stateDir.resolve("go-on-without-" + late.name));
            }
            CatchUpTest.cutTheLog(cluster, cluster.leader());
            late.start();

            await().until(() -> Folders.named(folder, InheritedJobs.PREFIX).isEmpty());
            for (Node node : cluster.nodes) {
                assertResults(node, "a");
            }
        }
    }

    @Test
    void anInheritedResultThatCannotBeReadJustNowIsKeptAndItsJobIsNotFailedMeanwhile() throws IOException {
        try (Coordinators cluster = emptied(3)) {
            Node holder = cluster.nodes.getFirst();
            new OldLedger().withResults("a").writeTo(ledgerOf(holder));
            Files.createFile(ledgerOf(holder).root().resolve("outvoted"));
            for (Node node : cluster.others(holder)) {
                new OldLedger().writeTo(ledgerOf(node));
            }
            old.accept("a", "a");
            old.writeTo(new LedgerFolder(cluster.nodes.getLast().stateDir.resolve("kept-jobs-1")));
            Migration.run(holder.config);
            Path inherited =
                    LedgerFolder.list(holder.stateDir, InheritedJobs.PREFIX).getFirst();
            Path away = Files.move(new LedgerFolder(inherited).files(), folder.resolve("away"));
            Folders.empty(ledgerOf(holder).files());

            start(cluster);
            await().atMost(Coordinators.PATIENCE)
                    .during(Duration.ofSeconds(4))
                    .ignoreException(UncheckedIOException.class) // A snapshot is replacing the database.
                    .until(() -> cluster.nodes.stream()
                            .allMatch(node -> node.ledger.job(new JobId("a")).isEmpty()));
            assertThat(inherited).exists();
            Files.move(away, new LedgerFolder(inherited).files());

            await().atMost(Coordinators.PATIENCE)
                    .until(() -> Folders.named(folder, InheritedJobs.PREFIX).isEmpty());
            for (Node node : cluster.nodes) {
                assertResults(node, "a");
            }
        }
    }

    @Test
    void aSnapshotFromBeforeTheLedgerHadAClockKeepsItsJobsForTheWholeTime() throws IOException {
        try (Coordinators cluster = emptied(1)) {
            Node node = cluster.nodes.getFirst();
            old.withResults("a").writeTo(ledgerOf(node));
            Migration.run(node.config);

            long kept = Duration.ofDays(30).toMillis();
            try (JobTable table = new JobTable(ledgerOf(node).database())) {
                table.apply(new LedgerEntry(table.term(), new Command.Age(kept, kept, 9), Map.of()));
                assertThat(table.row(new JobId("a"))).isPresent();
                table.apply(new LedgerEntry(table.term(), new Command.Age(1, kept, 9), Map.of()));
                assertThat(table.row(new JobId("a"))).isEmpty();
            }
        }
    }

    @Test
    void aCrashBetweenAnyTwoRenamesCostsNothing() throws IOException {
        try (Coordinators cluster = emptied(1)) {
            Node node = cluster.nodes.getFirst();
            old.withResults("a").writeTo(ledgerOf(node));
            Files.createDirectories(node.stateDir.resolve("upgrading/everything/half"));
            Migration.run(node.config);
            Files.move(ledgerOf(node).root(), node.stateDir.resolve("upgraded"));
            Files.move(node.stateDir.resolve("before-upgrade-1"), ledgerOf(node).root());
            Migration.run(node.config);
            Files.move(ledgerOf(node).root(), node.stateDir.resolve("upgraded"));

            assertResults(start(cluster), "a");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aJobThatReusedAForgottenRequestIdIsKeptAndSoIsOneThatWasRestored(int coordinators) throws IOException {
        try (Coordinators cluster = emptied(coordinators)) {
            long later = Duration.ofDays(31).toMillis();
            old.withResults("a");
            old.run(old.accept("b", null), later);
            old.run(old.accept("again", "a"), later);
            old.log(Map.of("@type", "Age", "millis", 1), Map.of());
            restore("back", Document.REQUEST, 0, "script");
            restore("back", Document.OUTPUTS, 1, "too early");
            restore("back", Document.OUTPUTS, 0, OldLedger.outputsOf("back").getFirst());
            restore("back", Document.OUTPUTS, 1, OldLedger.outputsOf("back").getLast());
            restore("back", Document.REPORT, 0, "report");
            restore("half", Document.REQUEST, 0, "script");
            Job doomed = new Job(old.accept("doomed", null).job(), OldLedger.ADA, null, 1, 0, 0, null, 0);
            old.log(Map.of("@type", "GiveUp", "job", doomed, "time", 9), Map.of());
            for (Node node : cluster.nodes) {
                old.writeTo(ledgerOf(node));
            }

            Node leader = start(cluster);
            assertResults(leader, "b", "again", "back");
            assertThat(leader.ledger.requested(OldLedger.ADA, "a")).map(Job::id).contains(new JobId("again"));
            for (String failed : List.of("half", "doomed")) {
                assertThat(leader.ledger.job(new JobId(failed)))
                        .map(Job::outcome)
                        .contains(Job.Outcome.FAILED);
            }
        }
    }

    @Test
    void aLoneLedgerWithAGapNeedsConsentAndThenKeepsOnlyWholeResults() throws IOException {
        try (Coordinators cluster = emptied(1)) {
            Node node = cluster.nodes.getFirst();
            AttemptId queued = old.withResults("a").accept("queued", null);
            AttemptId writing = old.accept("writing", null);
            old.loseAnEntry();
            old.log(new Command.Start(writing, 1), Map.of());
            old.loseAnEntry();
            old.complete(writing, 2);
            old.run(queued, Duration.ofDays(3650).toMillis());
            old.writeTo(ledgerOf(node));
            assertThatThrownBy(node::start).hasMessageContaining("accept-loss");

            Files.createFile(node.stateDir.resolve("accept-loss"));
            assertResults(start(cluster), "a", "queued");
            assertThat(node.ledger.pieces(writing.job(), Document.OUTPUTS)).isZero();
        }
    }

    @Test
    void aLoneLedgersSpareCopiesStandInForItsImageAndItsLog() throws IOException {
        try (Coordinators cluster = emptied(1)) {
            LedgerFolder ledger = ledgerOf(cluster.nodes.getFirst());
            old.run(old.withResults("a").accept("b", null), 4);
            old.writeTo(ledger);
            Path image = Folders.named(ledger.root(), "image-").getFirst();
            Files.copy(image, image.resolveSibling("spare-" + image.getFileName()));
            Folders.flipByte(image, 40);
            Files.move(
                    Folders.named(ledger.root(), "log_").getFirst(),
                    ledger.snapshot().resolve("spare-entries-11"));

            assertResults(start(cluster), "a", "b");
        }
    }

    private void restore(String name, Document document, int index, String piece) throws IOException {
        old.log(
                Map.of("@type", "Restore", "job", OldLedger.completed(name), "document", document, "index", index),
                Map.of(document, piece));
    }

    private Coordinators emptied(int count) throws IOException {
        Coordinators cluster = new Coordinators(
                folder, count, JobLimits.STANDARD, new Retention(Duration.ofDays(30), 1000, Long.MAX_VALUE, 16));
        for (Node node : cluster.nodes) {
            node.stop();
            Folders.empty(node.stateDir);
            Folders.empty(node.markDir);
            LedgerFiles.mark(node.markDir, 1, OldLedger.SNAPSHOT);
        }
        return cluster;
    }

    private static Node start(Coordinators cluster) throws IOException {
        for (Node node : cluster.nodes) {
            node.start();
        }
        return cluster.leader();
    }

    private static LedgerFolder ledgerOf(Node node) {
        return LedgerFolder.in(node.stateDir);
    }

    private static void damage(Node node, String text) throws IOException {
        Path pack = ledgerOf(node).snapshot().resolve("pack-1");
        Folders.flipByte(pack, Files.readString(pack).indexOf(text));
    }

    private static void assertResults(Node node, String... names) throws IOException {
        for (String name : names) {
            assertThat(Sha256.hex(node.ledger.read(new JobId(name), Document.OUTPUTS)))
                    .as("%s at %s", name, node.name)
                    .isEqualTo(Sha256.hex(String.join("", OldLedger.outputsOf(name))));
        }
    }
}
