package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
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
import org.larkspur.algebra.fragment.Work;
import org.larkspur.coordinator.federation.Federation;

/** A bit flips under a running site, and the file's size and time stay as they were. */
@Timeout(120)
class CorruptionTest {
    private static final Answer SUM = scalar(TestSite.sum(0, 0));
    private static final Work MOMENTS = new Work(List.of(Questions.MOMENTS), Set.of());

    /** The bits that turn the first cell from 1 into 1.5, and into infinity. */
    private static final int SMALL_CHANGE = 51;

    private static final int LARGE_CHANGE = 62;

    private Simulation world;

    @BeforeEach
    void build(@TempDir Path root) throws Exception {
        world = new Simulation(root);
        world.lender1.takeRowsFromAFile();
        world.started();
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    @Test
    void noAnswerComesFromACorruptBlockAndTheAttemptCarriesOnAfterTheRebuild() throws Exception {
        Federation job = world.open("job", LOANS);
        flip(SMALL_CHANGE);

        Future<List<Answer>> asking = askUntilFound(job, firstColumnOf(LOANS));
        world.restart(world.lender1);

        assertThat(world.finish(asking)).containsExactly(SUM, SUM);
        assertThat(releases()).isOne();
    }

    @Test
    void aSiteThatDiesAndLosesTheCorruptFileHasToldNobodyAnything() throws Exception {
        Federation job = world.open("job", LOANS);
        flip(SMALL_CHANGE);

        Future<List<Answer>> asking = askUntilFound(job, firstColumnOf(LOANS));
        world.kill(world.lender1);
        Files.delete(tableFile());
        world.restart(world.lender1);

        assertThat(world.finish(asking)).containsExactly(SUM, SUM);
    }

    @Test
    void corruptionThatGoesAwayByItselfIsNoticedAllTheSame() throws Exception {
        Federation job = world.open("job", LOANS);
        flip(SMALL_CHANGE);

        Future<List<Answer>> asking = askUntilFound(job, firstColumnOf(LOANS));
        flip(SMALL_CHANGE);
        world.advance(5);

        assertThat(asking).isNotDone();
        world.restart(world.lender1);
        assertThat(world.finish(asking)).containsExactly(SUM, SUM);
    }

    @Test
    void aCorruptCellThatWouldDominateItsSumCausesNoRefusal() throws Exception {
        Federation job = world.open("job", LOANS);
        flip(LARGE_CHANGE);

        Future<List<Answer>> asking = askUntilFound(job, firstColumnOf(LOANS));
        world.restart(world.lender1);

        assertThat(world.finish(asking)).containsExactly(SUM, SUM);
    }

    @Test
    void aTableOfMomentsFromCorruptBlocksNeverLeaves() throws Exception {
        Federation job = world.open("job", LOANS);
        flip(SMALL_CHANGE);

        Future<List<Answer>> asking = askUntilFound(job, MOMENTS);
        world.restart(world.lender1);
        List<Answer> tables = world.finish(asking);

        assertThat(tables.getFirst()).as("both lenders hold the same cells").isEqualTo(tables.getLast());
        assertThat(releases()).isOne();
    }

    @Test
    void aLoopIsCheckedInEveryPassAndNotOnlyInItsFirst() throws Exception {
        Work scored = Questions.scoreOf(LOANS);
        Federation job = world.open("job", LOANS);
        for (int trip = 0; trip < 4; trip++) {
            assertThat(world.ask(job, scored)).containsExactly(SUM, SUM);
        }
        flip(SMALL_CHANGE);

        Future<List<Answer>> asking = askUntilFound(job, scored);
        world.restart(world.lender1);

        assertThat(world.finish(asking)).containsExactly(SUM, SUM);
    }

    @Test
    void corruptionThatTheScrubOrAStartFindsCostsNoAttempt() throws Exception {
        Federation job = world.open("job", LOANS);
        world.ask(job, firstColumnOf(LOANS));
        flip(SMALL_CHANGE);
        world.lender1.store.upkeep(1 << 20);
        assertThat(world.lender1.store.intact()).isFalse();
        world.restart(world.lender1);

        flip(SMALL_CHANGE);
        world.restart(world.lender1);
        world.advance(3);

        assertThat(world.ask(job, firstColumnOf(LOANS))).containsExactly(SUM, SUM);
    }

    /** Returns once the site has met the corruption, and has had time to answer all the same. */
    private Future<List<Answer>> askUntilFound(Federation job, Work work) throws Exception {
        long before = releases();
        Future<List<Answer>> asking = world.asking(job, work);
        world.until(() -> asking.isDone() || !world.lender1.store.intact());
        world.advance(1);
        assertThat(asking).isNotDone();
        assertThat(releases()).isEqualTo(before);
        return asking;
    }

    private long releases() throws IOException {
        return world.lender1.lines().stream()
                .filter(line -> line.get("kind").asText().equals("aggregate"))
                .count();
    }

    private Path tableFile() throws IOException {
        try (Stream<Path> tables = Files.list(world.lender1.root.resolve("state/tables"))) {
            return tables.findAny().orElseThrow();
        }
    }

    /** Flips one bit of the first cell, or flips it back. */
    private void flip(int bit) throws IOException {
        Path table = tableFile();
        FileTime written = Files.getLastModifiedTime(table);
        try (RandomAccessFile file = new RandomAccessFile(table.toFile(), "rw")) {
            file.seek(bit / Byte.SIZE);
            int sound = file.read();
            file.seek(bit / Byte.SIZE);
            file.write(sound ^ (1 << (bit % Byte.SIZE)));
        }
        Files.setLastModifiedTime(table, written);
    }
}
