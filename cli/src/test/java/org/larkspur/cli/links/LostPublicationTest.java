package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Simulation.FIRST;
import static org.larkspur.cli.links.Simulation.SECOND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.coordinator.federation.Federation;

/** A site whose disks have all forgotten its last publication, so that only the ledger knows of it. */
@Timeout(120)
class LostPublicationTest {
    private static final DatasetName CARDS = new DatasetName("cards");

    private Simulation world;
    private TestSite site;
    private FolderImage present;
    private DataVersion lost;

    @BeforeEach
    void restoreBothDisks(@TempDir Path root) throws Exception {
        world = new Simulation(root).started();
        site = world.lender2;
        FolderImage old = FolderImage.of(site.root);
        world.lender1.publish(CARDS, 1);
        lost = site.publish(CARDS, 1);
        world.advance(5);
        world.kill(site);
        present = FolderImage.of(site.root);
        old.restore(site.root.resolve("marks"));
        old.restore(site.root.resolve("state"));
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    /** @param since how often it publishes other rows before it meets a leader, which takes its number to the ledger's and beyond */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void itServesNothingAndNoLeaderLeavesItOut(int since) throws Exception {
        world.restart(FIRST);
        world.restart(SECOND);
        world.restart(site);
        for (int edition = 1; edition <= since; edition++) {
            site.publish(LOANS, edition);
        }
        world.advance(10);
        int term = 2;
        for (String leader : List.of(FIRST, SECOND)) {
            world.hub(leader).lead(term++);
            Future<Federation> cards = world.opening(leader, "cards", CARDS);
            Future<Federation> loans = world.opening(leader, "loans", LOANS);
            world.advance(20);
            assertThat(List.of(cards, loans)).noneMatch(Future::isDone);
        }
        world.cut(site.id.name());
        world.restart(site);
        assertThat(site.store.behind().orElseThrow()).contains(lost.name(), "'cards': 200 rows");
    }

    @ParameterizedTest
    @ValueSource(strings = {"disk", "rows", "consent"})
    void itServesAgainOnceItHasTheRowsOrItsOperatorGivesThemUp(String cure) throws Exception {
        world.restart(site);
        world.advance(5);
        String complaint = site.store.behind().orElseThrow();
        switch (cure) {
            case "disk" -> {
                world.kill(site);
                present.restore(site.root.resolve("state"));
                world.restart(site);
            }
            case "rows" -> site.publish(CARDS, 1);
            default -> Files.createFile(Path.of(complaint.substring(complaint.indexOf("touch ") + 6)));
        }
        site.store.upkeep(0);
        for (int term = 2; term <= 3; term++) {
            world.advance(10);
            assertThat(world.open("loans-" + term, LOANS).versions()).hasSize(2);
            assertThat(world.open("cards-" + term, CARDS).versions()).hasSize(cure.equals("consent") ? 1 : 2);
            site.publish(LOANS, term);
            world.restart(site);
            world.hub().lead(term);
        }
    }

    @Test
    void aSiteThatBeginsAnewFromItsFirstExportServesNothing() throws Exception {
        FolderImage.delete(site.root.resolve("marks"));
        FolderImage.delete(site.root.resolve("state"));
        world.restart(site);
        Future<Federation> job = world.opening(FIRST, "job", LOANS);
        world.advance(20);
        assertThat(job).isNotDone();
    }
}
