package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.firstColumnOf;
import static org.larkspur.cli.links.Questions.scalar;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.coordinator.federation.CorruptionDetected;
import org.larkspur.coordinator.federation.Federation;

/** A bit flips under a running site, and the file's size and time stay as they were. */
@Timeout(120)
class CorruptionTest {
    private static final Answer SUM = scalar(TestSite.sum(0, 0));
    private static final Work MOMENTS = new Work(List.of(Questions.MOMENTS), Set.of());

    private Simulation world;

    @BeforeEach
    void build(@TempDir Path root) throws Exception {
        world = new Simulation(root).started();
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    @Test
    void anAttemptThatReadCorruptionIsSpoiledAndTheNextIsRight() throws Exception {
        Federation reader = world.open("reader", LOANS);
        Federation idle = world.open("idle", LOANS);
        corruption(world.lender1);
        assertThat(world.ask(reader, firstColumnOf(LOANS)).getFirst()).isNotEqualTo(SUM);

        Future<?> verifying = verifying(reader);
        rebuildOnceFound(world.lender1);

        assertThatThrownBy(() -> world.finish(verifying)).isInstanceOf(CorruptionDetected.class);
        assertThat(world.ask(idle, firstColumnOf(LOANS))).containsExactly(SUM, SUM);
        world.finish(verifying(idle));
    }

    @Test
    void corruptionThatTheScrubFindsSpoilsItsReadersThroughAnyNumberOfRestarts() throws Exception {
        Federation reader = world.open("reader", LOANS);
        corruption(world.lender1);
        world.ask(reader, firstColumnOf(LOANS));

        world.lender1.store.upkeep(1 << 20);
        rebuildOnceFound(world.lender1);
        world.restart(world.lender1);
        world.advance(1);

        assertThatThrownBy(() -> world.ask(reader, firstColumnOf(LOANS))).isInstanceOf(CorruptionDetected.class);
    }

    @Test
    void aTableOfMomentsFromCorruptBlocksNeverLeaves() throws Exception {
        Federation job = world.open("job", LOANS);
        corruption(world.lender1);

        Future<List<Answer>> asking = world.asking(job, MOMENTS);
        rebuildOnceFound(world.lender1);

        List<Answer> tables = world.finish(asking);
        assertThat(tables.getFirst()).as("both lenders hold the same cells").isEqualTo(tables.getLast());
        assertThat(world.lender1.lines().stream()
                        .filter(line -> line.get("kind").asText().equals("aggregate")))
                .hasSize(1);
    }

    @Test
    void onlyAnswersThatWereNotVerifiedAsTheyCameCostARoundTrip() throws Exception {
        Federation job = world.open("job", LOANS);
        world.ask(job, MOMENTS);
        world.finish(verifying(job));
        assertThat(job.traffic().roundTrips()).isEqualTo(2);

        world.ask(job, firstColumnOf(LOANS));
        world.finish(verifying(job));
        assertThat(job.traffic().roundTrips()).isEqualTo(4);
    }

    @Test
    void aTableSparesTheLastRoundTripOfTheAnswersBeforeIt() throws Exception {
        Federation job = world.open("job", LOANS);
        world.ask(job, firstColumnOf(LOANS));
        world.ask(job, MOMENTS);
        world.finish(verifying(job));
        assertThat(job.traffic().roundTrips()).isEqualTo(3);
    }

    @Test
    void aTableThatIsKnownToBeSoundDoesNotVouchForCorruptionThatWasReadSince() throws Exception {
        world.ask(world.open("builder", LOANS), MOMENTS);
        Federation reader = world.open("reader", LOANS);
        corruption(world.lender1);
        assertThat(world.ask(reader, firstColumnOf(LOANS)).getFirst()).isNotEqualTo(SUM);

        Future<?> asking = world.asking(reader, MOMENTS);
        rebuildOnceFound(world.lender1);

        assertThatThrownBy(() -> world.finish(asking)).isInstanceOf(CorruptionDetected.class);
    }

    @Test
    void aSiteThatHasForgottenAnAttemptStillChecksItsEarlierAnswers() throws Exception {
        world.ask(world.open("builder", LOANS), MOMENTS);
        Federation reader = world.open("reader", LOANS);
        corruption(world.lender1);
        assertThat(world.ask(reader, firstColumnOf(LOANS)).getFirst()).isNotEqualTo(SUM);
        world.setPaused(Simulation.FIRST, true);
        world.advance(200);
        world.setPaused(Simulation.FIRST, false);
        world.advance(10);
        assertThat(world.lender1.store.intact()).isTrue();

        Future<?> asking = world.begin(() -> {
            Questions.ask(reader, MOMENTS);
            reader.verify();
            return null;
        });
        world.until(() -> asking.isDone() || !world.lender1.store.intact());

        assertThat(asking).isNotDone();
        rebuildOnceFound(world.lender1);
        assertThatThrownBy(() -> world.finish(asking)).isInstanceOf(CorruptionDetected.class);
    }

    @Test
    void aLoopOverTablesIsVerifiedAtItsEnd() throws Exception {
        Federation job = world.open("job", LOANS);
        for (int trip = 0; trip < 3; trip++) {
            world.ask(job, MOMENTS);
        }
        corruption(world.lender1);
        RowExpr first = Questions.X.select(0);
        world.ask(
                job, new Work(List.of(new Fragment.Moments(Cohort.allOf(LOANS), first, first, RowExpr.ONE)), Set.of()));

        Future<?> verifying = verifying(job);
        rebuildOnceFound(world.lender1);

        assertThatThrownBy(() -> world.finish(verifying)).isInstanceOf(CorruptionDetected.class);
    }

    private Future<?> verifying(Federation job) {
        return world.begin(() -> {
            job.verify();
            return null;
        });
    }

    /** These sites have no source files, so the test puts the bit back for them. */
    private void rebuildOnceFound(TestSite site) throws Exception {
        world.until(() -> !site.store.intact());
        world.kill(site);
        corruption(site);
        world.restart(site);
        world.advance(1);
    }

    /** The first cell turns from 1 into 1.5, or back. */
    static void corruption(TestSite site) throws IOException {
        try (Stream<Path> tables = Files.list(site.root.resolve("state/tables"))) {
            Path table = tables.findAny().orElseThrow();
            FileTime written = Files.getLastModifiedTime(table);
            try (RandomAccessFile file = new RandomAccessFile(table.toFile(), "rw")) {
                file.seek(6);
                int sound = file.read();
                file.seek(6);
                file.write(sound ^ 8);
            }
            Files.setLastModifiedTime(table, written);
        }
    }
}
