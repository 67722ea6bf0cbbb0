package org.larkspur.site.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Verdict;
import org.larkspur.site.executor.Evaluator;

class SiteWarmUpTest {
    /** A refusal would cut the work short, and leave the code cold. */
    @Test
    void everyFragmentRunsToItsEnd(@TempDir Path folder) throws Exception {
        List<Verdict> verdicts = new ArrayList<>();
        try (Evaluator evaluator = new Evaluator(2, 1 << 20, folder)) {
            SiteWarmUp warmUp = new SiteWarmUp(evaluator, folder, () -> false);
            for (SiteWarmUp.Plan plan : SiteWarmUp.PLANS) {
                warmUp.follow(new SiteWarmUp.Plan(1, 3, plan.rows(), plan.cols(), plan.compressible()), verdicts::add);
            }
        }
        assertThat(verdicts).isNotEmpty().hasOnlyElementsOfType(Cleared.class);
        assertThat(folder).isEmptyDirectory();
    }
}
