package org.larkspur.site.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.id.JobId;

class SuspectsTest {
    private static final JobId KILLER = new JobId("killer");
    private static final JobId BYSTANDER = new JobId("bystander");

    @TempDir
    Path marks;

    @Test
    void theJobThatIsInHandAtEveryDeathIsBarredAndABystanderIsNot() throws IOException {
        for (int death = 0; death < Suspects.MOST_DEATHS; death++) {
            Suspects life = new Suspects(marks);
            assertThat(life.isBarred(KILLER)).isFalse();
            life.begin(KILLER);
            if (!life.mustWait(BYSTANDER)) {
                life.begin(BYSTANDER);
            }
            life.died(new OutOfMemoryError());
            life.died(new OutOfMemoryError());
        }
        Suspects life = new Suspects(marks);

        assertThat(life.isBarred(KILLER)).isTrue();
        assertThat(life.isBarred(BYSTANDER)).isFalse();
        assertThat(life.mustWait(BYSTANDER)).isFalse();
    }

    @Test
    void aStepThatEndsClearsItsJobAndOtherDeathsCountAgainstNobody() throws IOException {
        for (int death = 0; death < 2 * Suspects.MOST_DEATHS; death++) {
            Suspects life = new Suspects(marks);
            life.acquit(BYSTANDER);
            life.begin(BYSTANDER);
            life.died(new OutOfMemoryError());

            life = new Suspects(marks);
            life.begin(KILLER);
            life.died(new IOException());
        }
        Suspects life = new Suspects(marks);

        assertThat(life.isBarred(BYSTANDER)).isFalse();
        assertThat(life.isBarred(KILLER)).isFalse();
    }
}
