package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Simulation.FIRST;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.site.policy.SitePolicy;

/** What a leader has shown of a site's terms, its successor shows too. */
@Timeout(120)
class DurableCatalogTest {
    private static final Set<String> ALL = Set.of("*");

    private Simulation world;
    private MemoryRegister ledger;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        world = new Simulation(root).started();
        world.advance(10);
        ledger = (MemoryRegister) world.register;
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    @Test
    void aWithdrawalShowsOnlyOnceTheLedgerHasIt() throws Exception {
        ledger.failing = key -> key.contains("announcement/");
        new SitePolicy(50, ALL, Set.of("others"), ALL, Set.of()).write(world.lender1.policyFile());
        world.advance(5);
        assertThat(showsLoans()).isTrue();

        ledger.failing = _ -> false;
        world.advance(0.5);
        assertThat(showsLoans()).isFalse();

        world.kill(world.lender1);
        world.restart(FIRST);
        world.hub().lead(2);
        world.advance(10);
        assertThat(showsLoans()).isFalse();
    }

    @Test
    void aJobActsOnNewTermsOnlyOnceTheLedgerHasThem() throws Exception {
        ledger.failing = key -> key.contains("announcement/");
        world.lender1.publish(LOANS, 1);
        Future<Federation> job = world.opening(FIRST, "job", LOANS);
        world.advance(5);
        assertThat(job).isNotDone();

        ledger.failing = _ -> false;
        world.advance(1);
        assertThat(world.finish(job).versions()).hasSize(2);
    }

    private boolean showsLoans() {
        return world.hub().catalog().datasets().stream()
                .anyMatch(map -> map.dataset().equals(LOANS));
    }
}
