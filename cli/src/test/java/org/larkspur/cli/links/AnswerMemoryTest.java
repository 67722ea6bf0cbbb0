package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.cli.links.Questions.LOANS;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.language.value.MemoryAccount;

/** Whatever a round trip may bring is charged to the job. */
@Timeout(120)
class AnswerMemoryTest {
    private static final Work TABLE = new Work(List.of(Questions.MOMENTS), Set.of());
    private static final int LENDERS = 2;

    private static final class Account implements MemoryAccount {
        final Map<Object, Long> own = new HashMap<>();
        Map<?, Long> shared = Map.of();

        @Override
        public void hold(Object part, long cells) {
            own.put(part, cells);
        }

        @Override
        public void share(Map<?, Long> cellsByKey) {
            shared = cellsByKey;
        }
    }

    @Test
    void aTableIsChargedEachTimeAndOnceForAllWhoHoldTheSameSum(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            Account first = charged(world, "first", TABLE);
            world.advance(10);
            Account later = charged(world, "later", TABLE);

            assertThat(later.shared).isEqualTo(first.shared).hasSize(1);
            assertThat(later.shared.values())
                    .allMatch(cells -> cells >= 4L * (TestSite.COLS + 1) * (TestSite.COLS + 1));
        }
    }

    @Test
    void aSmallSumIsChargedWithTheSizesThatMayComeWithIt(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            assertThat(charged(world, "job", Questions.sums(Questions.X)).own.values())
                    .containsExactly(2L * LENDERS * TestSite.COLS);
        }
    }

    private static Account charged(Simulation world, String job, Work work) throws Exception {
        Account account = new Account();
        Federation sites = world.finish(world.begin(() -> ScopedValue.where(MemoryAccount.OF_JOB, account)
                .call(() -> world.hub().open(Questions.attempt(job), Questions.SUBMISSION, Set.of(LOANS)))));
        sites.addAnswersAsTheyArrive();
        world.ask(sites, work);
        return account;
    }
}
