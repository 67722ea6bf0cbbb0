package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.SUBMISSION;
import static org.larkspur.cli.links.Questions.firstColumnOf;
import static org.larkspur.cli.links.Questions.scalar;

import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Repeat;
import org.larkspur.algebra.SiteChoice;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.approval.Subject;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.PinnedVersionLost;
import org.larkspur.coordinator.federation.Resumption;
import org.larkspur.coordinator.recovery.RecoveryLog;
import org.larkspur.language.machine.Script;
import org.larkspur.planner.approval.Approver;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.site.migration.ServedJobsFromLog;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.testing.Syncs;

/** A site does not take the coordinator's word that a job is a repeat. */
@Timeout(120)
class OldVersionsTest {
    @Test
    void anOldVersionServesOnlyWhatItHasServed(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            SortedMap<String, String> versions = new TreeMap<>();
            world.open("first", LOANS).close();
            for (TestSite site : List.of(world.lender1, world.lender2)) {
                versions.put(site.id.name(), site.store.current().version().name());
                site.store.keepOldVersions(1);
                site.publish(LOANS, 1);
                site.store.upkeep(0);
            }
            Repeat first = new Repeat("first", versions, List.of());
            AnalystId analyst = SUBMISSION.analyst();
            String script = SUBMISSION.script();
            SortedMap<String, Object> args = SUBMISSION.args();

            for (Submission forged : List.of(
                    claim(new AnalystId("another"), script, args, first),
                    claim(analyst, script + " ", args, first),
                    claim(analyst, script, new TreeMap<>(Map.of("further", 1L)), first),
                    claim(analyst, script, args, new Repeat("never-run", versions, List.of())),
                    claim(
                            analyst,
                            script,
                            args,
                            new Repeat("first", versions.headMap(versions.lastKey()), List.of())))) {
                assertThatThrownBy(() -> open(world, "forged", forged)).isInstanceOf(PinnedVersionLost.class);
            }
            assertThat(world.ask(open(world, "again", claim(analyst, script, args, first)), firstColumnOf(LOANS)))
                    .containsExactly(scalar(TestSite.sum(0, 0)), scalar(TestSite.sum(0, 0)));
        }
    }

    @Test
    void anErasureEndsTheJobsOnEarlierVersionsAndTheirRepeats(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            world.lender1.store.keepOldVersions(2);
            Federation running = world.open("running", LOANS);
            Submission repeat = repeatOf("first", world.open("first", LOANS));
            world.lender1.eraseAllBut(1);

            assertThat(world.lender1.store.versions()).hasSize(1);
            assertThatThrownBy(() -> world.ask(running, firstColumnOf(LOANS))).isInstanceOf(PinnedVersionLost.class);
            assertThatThrownBy(() -> open(world, "again", repeat)).isInstanceOf(PinnedVersionLost.class);
            assertThat(world.ask(world.open("next", LOANS), firstColumnOf(LOANS)))
                    .containsExactly(scalar(TestSite.sum(0, 1)), scalar(TestSite.sum(0, 0)));
        }
    }

    @Test
    void aJobIsNotedOnTheDiskBeforeItGetsAnAnswer(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            List<Path> synced = Syncs.during(() -> world.ask(world.open("first", LOANS), firstColumnOf(LOANS)));

            try (Stream<Path> files = Files.walk(root)) {
                assertThat(files.filter(file -> file.toString().contains("served-jobs")))
                        .anyMatch(Files::isRegularFile)
                        .isSubsetOf(synced);
            }
        }
    }

    @Test
    void noRepeatBeginsOnAVersionThatHasOnceBeenBeyondThoseKept(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            TestSite site = world.lender1;
            Submission repeat = repeatOf("first", world.open("first", LOANS));
            site.publish(LOANS, 1);
            Federation running = open(world, "running", repeat);
            site.store.upkeep(0);
            for (int start = 0; start < 2; start++) {
                site.store.keepOldVersions(2);
                assertThatThrownBy(() -> open(world, "late", repeat)).isInstanceOf(PinnedVersionLost.class);
                world.restart(site);
                world.advance(3);
            }
            world.hub().lead(2);
            Resumption from = new Resumption(1, Set.of(LOANS), running.versions(), running.traffic());
            Federation resumed =
                    world.finish(world.begin(() -> world.hub().resume(Questions.attempt("running"), repeat, from)));
            assertThat(world.ask(resumed, firstColumnOf(LOANS))).containsOnly(scalar(TestSite.sum(0, 0)));
        }
    }

    @Test
    void aJobThatFoundAnotherHolderAsItPinnedCanBeRepeated(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            Future<Federation> opening = world.opening(Simulation.FIRST, "first", LOANS);
            world.partner.publish(LOANS, 0);
            Submission repeat = repeatOf("first", world.finish(opening));
            world.lender1.publish(LOANS, 1);
            assertThat(open(world, "again", repeat).versions()).hasSize(3);
        }
    }

    @Test
    void aRepeatReadsTheDatasetsOfItsFirstRunWhateverItsNamesMeanToday(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started();
                RecoveryLog log = new RecoveryLog()) {
            Submission repeat = repeatOf("first", world.open("first", LOANS));
            world.finish(world.begin(
                    () -> log.open(world.hub(), Questions.attempt("again"), repeat, () -> Set.of(Questions.BUREAU))));
            assertThat(log.datasets()).containsExactly(LOANS.name());
        }
    }

    @Test
    void aJobThatBeganOnAFullDiskIsNotedOnceThereIsRoom(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            Path obstacle = Files.createFile(world.lender1.root.resolve("marks/served-jobs"));
            Submission repeat = repeatOf("first", world.open("first", LOANS));
            Files.delete(obstacle);
            world.advance(1);
            Path notes =
                    obstacle.resolve(world.lender1.store.current().version().name());
            world.until(() -> Files.isDirectory(notes)
                    && Stream.of(notes.toFile().listFiles()).anyMatch(file -> file.length() > 0));
            world.lender1.publish(LOANS, 1);
            assertThatCode(() -> open(world, "again", repeat)).doesNotThrowAnyException();
        }
    }

    @Test
    void norIsItForgottenIfTheSiteRestartsFirst(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            Path obstacle = Files.createFile(world.lender1.root.resolve("marks/served-jobs"));
            Submission repeat = repeatOf("first", world.open("first", LOANS));
            world.kill(world.lender1);
            Files.delete(obstacle);
            world.restart(world.lender1);
            world.advance(1);
            world.lender1.publish(LOANS, 1);
            assertThatCode(() -> open(world, "again", repeat)).doesNotThrowAnyException();
        }
    }

    @Test
    void norIfTheSiteIsGivenAnOlderDiskForItsNotes(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            world.ask(world.open("earlier", LOANS), firstColumnOf(LOANS));
            Path notes = world.lender1.root.resolve("marks/served-jobs");
            FolderImage older = FolderImage.of(notes);
            Submission repeat = repeatOf("first", world.open("first", LOANS));
            world.kill(world.lender1);

            older.restore(notes);
            world.restart(world.lender1);
            world.advance(1);
            world.lender1.publish(LOANS, 1);

            assertThatCode(() -> open(world, "again", repeat)).doesNotThrowAnyException();
        }
    }

    /** Such a release left only the line in the boundary log, which named no sites. */
    @Test
    void aJobOfAReleaseThatKeptNoNotesCanBeRepeated(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            Submission repeat = repeatOf("first", world.open("first", LOANS));
            FolderImage.delete(world.lender1.root.resolve("marks/served-jobs"));
            String segment = "000000000000000001.jsonl";
            Path oldLog = Files.createDirectory(root.resolve("old-log"));
            Files.writeString(
                    oldLog.resolve(segment),
                    Files.readString(world.lender1.logFolder().resolve(segment)).replaceAll(",\"sites\":\\[.*?]", ""));
            ServedJobsFromLog.run(oldLog, world.lender1.root.resolve("marks"));
            world.lender1.publish(LOANS, 1);
            assertThatCode(() -> open(world, "again", repeat)).doesNotThrowAnyException();
        }
    }

    @Test
    void soCanOneWhoseLineIsOnlyInAnArchive(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            Submission repeat = repeatOf("first", world.open("first", LOANS));
            FolderImage.delete(world.lender1.root.resolve("marks/served-jobs"));
            String segment = "000000000000000001.jsonl";
            Path marks = world.lender1.root.resolve("marks");
            Path archive = root.resolve("archive");
            ServedJobsFromLog.run(world.lender1.logFolder(), marks);
            // It is not mounted at the first start.
            ServedJobsFromLog.readArchivesIfDue(List.of(archive), marks).join();
            Files.createDirectory(archive);
            try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(archive.resolve(segment + ".gz")))) {
                out.write(Files.readString(world.lender1.logFolder().resolve(segment))
                        .replaceAll(",\"sites\":\\[.*?]", "")
                        .getBytes(StandardCharsets.UTF_8));
            }

            ServedJobsFromLog.readArchivesIfDue(List.of(archive), marks).join();
            world.lender1.publish(LOANS, 1);

            assertThatCode(() -> open(world, "again", repeat)).doesNotThrowAnyException();
        }
    }

    @Test
    void aLenderThatPublishesTheDatasetLaterWasNotLeftOutOfAJob(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            String script = "write(sum(read('bureau')), 'total')";
            TestSite site = world.partner;
            JsonFile.write(
                    site.root.resolve("approval.json"),
                    Approver.draft(
                                    Subject.of(script, Map.of()),
                                    Script.compile(script),
                                    Map.of(),
                                    world.hub().catalog())
                            .approval());
            new SitePolicy(50, Set.of("*"), Set.of("*"), Set.of("approval.json"), Set.of()).write(site.policyFile());
            Submission job = new Submission(SUBMISSION.analyst(), script, new TreeMap<>());
            AttemptId attempt = Questions.attempt("job");
            Set<DatasetName> read = Set.of(Questions.BUREAU);
            Federation running = world.finish(world.begin(() -> world.hub().open(attempt, job, read)));
            world.lender1.publish(Questions.BUREAU, 0);
            world.advance(3);

            world.hub().lead(2);
            Resumption from = new Resumption(1, read, running.versions(), running.traffic());
            assertThat(world.finish(world.begin(() -> world.hub().resume(attempt, job, from)))
                            .versions())
                    .containsOnlyKeys(site.id);
        }
    }

    private static Submission repeatOf(String name, Federation job) {
        SortedMap<String, String> versions = new TreeMap<>();
        job.versions().forEach((site, version) -> versions.put(site.name(), version.name()));
        job.close();
        return claim(
                SUBMISSION.analyst(),
                SUBMISSION.script(),
                SUBMISSION.args(),
                new Repeat(name, versions, List.of(LOANS.name())));
    }

    private static Submission claim(AnalystId analyst, String script, SortedMap<String, Object> args, Repeat repeats) {
        return new Submission(analyst, script, args, SiteChoice.ALL, repeats);
    }

    private static Federation open(Simulation world, String job, Submission submission) throws Exception {
        return world.finish(
                world.begin(() -> world.hub(Simulation.FIRST).open(Questions.attempt(job), submission, Set.of(LOANS))));
    }
}
