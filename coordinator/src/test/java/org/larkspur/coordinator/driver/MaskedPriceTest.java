package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ByteSize;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.masked.MaskedProduct;
import org.larkspur.planner.masked.MaskedTraffic;
import org.larkspur.planner.rewrite.SiteGroups;
import org.larkspur.testing.KnownIssue;

/** What `explain` says of the masked bytes, against the products that the script and its accuracy check then ask for. */
class MaskedPriceTest {
    private final Random random = new Random(3);
    private final MemoryConsortium consortium = new MemoryConsortium()
            .atLenders("X", table(40, (_, _) -> 1 + random.nextDouble()))
            .atLenders("y", table(1, (_, _) -> random.nextGaussian()))
            .atPartner("Z", table(3, (_, _) -> 1 + 8 * random.nextDouble()))
            .atPartner("W", table(30, (_, _) -> 1 + 8 * random.nextDouble()))
            .optingIn();
    private final Scripts scripts =
            new Scripts(consortium, "X = read('X'); y = read('y'); Z = read('Z'); W = read('W')\n");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = t(Z) %*% y",
                "B = t(sqrt(Z) / (Z + 0.1)) %*% y ^ 2",
                "B = t(Z > 4.3) %*% y",
                "B = t(log(Z)) %*% y",
                "B = t(Z) %*% exp(y)",
                "B = t(Z ^ 1.5) %*% y",
                "B = t(rowSums(Z) ^ 2) %*% y",
                "B = t(log(X)) %*% log(W)",
                "B = t(log(W) > 1) %*% X",
                "B = t(Z > mean(Z)) %*% y",
                "B = t(abs(Z - colMeans(Z))) %*% y",
                "B = t(scale(Z, TRUE, TRUE)) %*% y",
                "B = t(Z) %*% (y * (log(X[, 1]) > 0.3))",
                "A = cbind(X[, 1:3], Z[, 1:2], log(Z[, 3])); B = solve(t(A) %*% A, t(A) %*% y)",
                "L = log(Z); B = matrix(0, 3, 1); for (i in 1:30) { B = B - t(L) %*% (sigmoid(L %*% B) - (y > 0)) / 9000 }"
            })
    void thePriceIsWhatIsSent(String script) throws InterruptedException {
        long price = priceOf(script);

        assertThat(sentBy(script)).isPositive().isEqualTo(price);
    }

    @Test
    void aCheckThatNeedsFewerCopiesStaysUnderThePrice() throws InterruptedException {
        String script = "A = cbind(X[, 1:3], log(Z)); B = cov(A[, 1], A[, 5])";
        long price = priceOf(script);

        assertThat(sentBy(script)).isBetween(price * 4 / 5, price);
    }

    @Test
    @KnownIssue(
            value = "P6: the copies that the check adds after a close call are not in the price",
            symptom = "to be less than or equal to")
    void aCloseCallStaysUnderThePrice() throws InterruptedException {
        String script = "B = t(log(Z + 1000)) %*% (y - mean(y))";
        long price = priceOf(script);

        assertThat(sentBy(script)).isLessThanOrEqualTo(price);
    }

    @Test
    void theRefusalForWantOfAnOptInNamesTheSamePrice() {
        String script = "B = t(log(Z)) %*% y";
        MemoryConsortium closed = new MemoryConsortium();
        List.of("X", "y").forEach(name -> closed.atLenders(name, consortium.pooled(new DatasetName(name))));
        List.of("Z", "W").forEach(name -> closed.atPartner(name, consortium.pooled(new DatasetName(name))));

        assertThatThrownBy(() -> new Scripts(closed, scripts.opening()).run(script))
                .hasMessageContaining("at a cost of " + new ByteSize(priceOf(script)));
    }

    private long priceOf(String script) {
        return new Driver(consortium)
                .explain(scripts.submission(script), Scripts.STEPPED)
                .estimate()
                .maskedBytes();
    }

    private long sentBy(String script) throws InterruptedException {
        scripts.run(script);

        SiteGroups groups = new SiteGroups(consortium.catalog());
        MaskedTraffic sent = new MaskedTraffic();
        consortium.received.get(MemoryConsortium.lender(3)).stream()
                .filter(fragment -> !groups.together(RowExpr.datasetsOf(fragment.roots())))
                .distinct()
                .forEach(table -> sent.add(
                        MaskedProduct.of((Fragment.Moments) table, groups).orElseThrow(), 1));
        return sent.bytes();
    }
}
