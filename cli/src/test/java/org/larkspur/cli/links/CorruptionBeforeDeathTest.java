package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.firstColumnOf;
import static org.larkspur.cli.links.Questions.scalar;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.coordinator.federation.CorruptionDetected;
import org.larkspur.coordinator.federation.Federation;

/** A site dies with corruption that it has not found, and rebuilds its store from its source file when it starts. */
@Timeout(120)
class CorruptionBeforeDeathTest {
    private static final Answer SUM = scalar(TestSite.sum(0, 0));

    private Simulation world;
    private Federation reader;

    @BeforeEach
    void build(@TempDir Path root) throws Exception {
        world = new Simulation(root);
        world.lender1.takeRowsFromAFile();
        reader = world.started().open("reader", LOANS);
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    @Test
    void thoseWhoMayHaveReadItAreSpoiledThroughAnyNumberOfRestarts() throws Exception {
        CorruptionTest.corruption(world.lender1);
        assertThat(world.ask(reader, firstColumnOf(LOANS)).getFirst()).isNotEqualTo(SUM);
        world.kill(world.lender1);
        Future<Federation> opening = world.opening(Simulation.FIRST, "later", LOANS);

        // The second start finds a sound table, and no coordinator has spoken since the first.
        world.restart(world.lender1);
        world.restart(world.lender1);
        world.advance(3);
        Federation later = world.finish(opening);
        assertThat(world.ask(later, firstColumnOf(LOANS))).containsExactly(SUM, SUM);
        Federation last = world.open("last", LOANS);
        world.restart(world.lender1);
        world.advance(1);

        assertThatThrownBy(() -> world.ask(reader, firstColumnOf(LOANS))).isInstanceOf(CorruptionDetected.class);
        assertThat(world.ask(last, firstColumnOf(LOANS))).containsExactly(SUM, SUM);
    }

    @Test
    void damageThatWasWrittenAfterItsLastReleaseSpoilsNobody() throws Exception {
        world.ask(reader, firstColumnOf(LOANS));
        world.kill(world.lender1);
        // The kernel stamps a change by a clock that may be a hundredth of a second behind.
        Thread.sleep(100);
        CorruptionTest.corruption(world.lender1);

        world.restart(world.lender1);
        world.advance(3);

        assertThat(world.ask(reader, firstColumnOf(LOANS))).containsExactly(SUM, SUM);
    }
}
