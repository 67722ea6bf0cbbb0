package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.SUBMISSION;
import static org.larkspur.cli.links.Questions.firstColumnOf;
import static org.larkspur.cli.links.Questions.scalar;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Repeat;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.PinnedVersionLost;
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
            Repeat first = new Repeat("first", versions);
            AnalystId analyst = SUBMISSION.analyst();
            String script = SUBMISSION.script();
            SortedMap<String, Object> args = SUBMISSION.args();

            for (Submission forged : List.of(
                    claim(new AnalystId("another"), script, args, first),
                    claim(analyst, script + " ", args, first),
                    claim(analyst, script, new TreeMap<>(Map.of("further", 1L)), first),
                    claim(analyst, script, args, new Repeat("never-run", versions)),
                    claim(analyst, script, args, new Repeat("first", versions.headMap(versions.lastKey()))))) {
                assertThatThrownBy(() -> open(world, "forged", forged)).isInstanceOf(PinnedVersionLost.class);
            }
            assertThat(world.ask(open(world, "again", claim(analyst, script, args, first)), firstColumnOf(LOANS)))
                    .containsExactly(scalar(TestSite.sum(0, 0)), scalar(TestSite.sum(0, 0)));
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

    private static Submission claim(AnalystId analyst, String script, SortedMap<String, Object> args, Repeat repeats) {
        return new Submission(analyst, script, args, new TreeSet<>(), repeats);
    }

    private static Federation open(Simulation world, String job, Submission submission) throws Exception {
        return world.finish(
                world.begin(() -> world.hub(Simulation.FIRST).open(Questions.attempt(job), submission, Set.of(LOANS))));
    }
}
