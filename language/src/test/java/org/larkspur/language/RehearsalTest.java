package org.larkspur.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.language.SmallConsortium.ARGS;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.machine.Script;

class RehearsalTest {
    private static final Catalog FULL_SIZE = SmallConsortium.catalog(1_050_000_000);
    private static final String START = "X = read($X); w = matrix(0, 6, 1); i = 0; size = 1; done = FALSE\n";
    private static final String STEP = "w = w - t(X) %*% exp(X %*% w); size = sum(w ^ 2); i += 1\n";

    @Test
    void loopsRunUntilTheyAreKnownToEndOrForAUsualNumberOfIterations() {
        assertThat(trips("for (j in 1:300) {" + STEP + "}")).isEqualTo(300);
        assertThat(trips("while (i < 7 & size > 0) {" + STEP + "}")).isEqualTo(7);
        assertThat(trips("while (size > 0) {" + STEP + "}")).isEqualTo(51);
        assertThat(trips("while (!done) {" + STEP + "if (size < 0) done = TRUE }"))
                .isEqualTo(51);
        assertThat(trips("for (j in 1:3) { size = 1; while (size > 0) {" + STEP + "}}"))
                .isEqualTo(33);
        assertThat(trips("for (j in 1:9) {" + STEP + "if (size > 9) stop(\"diverged\") }"))
                .isEqualTo(9);
    }

    @Test
    void itCountsTheTripsOfTheRealRun() {
        for (ScriptCase each : ScriptCase.all()) {
            if (each.count("trips").isPresent() && !each.title().contains("line search")) {
                Rehearsal rehearsal = Script.compile(each.script()).rehearse(ARGS, SmallConsortium.CATALOG);
                int trips = SmallConsortium.rehearse(rehearsal).trips().size();
                assertThat(trips).as(each.title()).isEqualTo(each.count("trips").get());
            }
        }
    }

    @Test
    void aFailureThatMayBeTheGuessesFaultOnlyEndsIt() {
        Rehearsal rehearsal = rehearse("h = matrix(0, 20, 1)\nwhile (size > 0) {" + STEP + "h[i, 1] = size }");
        SmallConsortium.rehearse(rehearsal);
        assertThat(rehearsal.endedEarly()).isTrue();
    }

    @Test
    void atFullSizeAVectorOfRowLengthIsStillRefusedForWhatItIs() {
        for (String vector : List.of("rand(rows=nrow(X), cols=1)", "seq(1, nrow(X)) == 5", "table(5, 1, nrow(X), 1)")) {
            assertThatThrownBy(() -> SmallConsortium.rehearse(rehearse("w = t(X) %*% (" + vector + ")")))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.ROW_DATA_RELEASE);
        }
    }

    @Test
    void itTellsWhereOperatorsCameFrom() {
        Rehearsal rehearsal = rehearse("for (j in 1:4) {\n" + STEP + "}");
        List<List<Demand>> trips = SmallConsortium.rehearse(rehearsal).trips();
        Rehearsal.Origin update = new Rehearsal.Origin(3, "-", 6, 1);
        assertThat(rehearsal.centralOperators())
                .as("the loop's counter is left out")
                .noneMatch(operator -> operator.origin().line() == 2)
                .anyMatch(operator -> operator.origin().equals(update)
                        && operator.count() == 4
                        && operator.inputs().contains(update));
        assertThat(RowExpr.inputsFirst(trips.getLast().getFirst().fragment().operands()))
                .map(rehearsal::broadcastBy)
                .containsOnlyOnce(Optional.of(update));
        assertThat(trips)
                .extracting(trip -> trip.getFirst().fragment().lineage())
                .doesNotHaveDuplicates();
        assertThat(trips.getLast().getFirst().fragment().operands())
                .extracting(rehearsal::lineOf)
                .containsExactly(1, 3);
    }

    @Test
    void itNamesTheLinesWhoseSizeOrCountTheDataDecides() {
        String count = "k = round(mean(X) ^ 2) + 3\n";
        assertThat(linesSized(count + "for (j in 1:k) {" + STEP + "}")).containsExactly(3);
        assertThat(linesSized(count + "while (i < k) {" + STEP + "}")).containsExactly(3);
        assertThat(linesSized(count + STEP + "w = colSums(X[, 1:k])")).containsExactly(4);
        assertThat(linesSized("while (size > 0 & i < 30) {" + STEP + "}")).isEmpty();
        assertThat(linesSized(count + "for (j in 1:30) {" + STEP + "w = w / k }"))
                .isEmpty();
    }

    @Test
    void givenARunsAnswersItRehearsesOnlyTheRest() {
        Script script = Script.compile(START + "for (j in 1:sum(X > 0)) {" + STEP + "}\nwrite(w, $B)");
        Progress.Waiting first =
                (Progress.Waiting) script.start(ARGS, FULL_SIZE, Rounding.NONE).advance();
        Map<Lineage, Matrix> answers =
                Map.of(first.demands().getFirst().fragment().lineage(), Matrix.filled(1, 1, 77));
        Rehearsal rest = script.rehearseRest(ARGS, FULL_SIZE, Speculation.ON, answers);
        assertThat(SmallConsortium.rehearse(rest).trips()).hasSize(77);
    }

    private static List<Integer> linesSized(String body) {
        Rehearsal rehearsal = rehearse(body);
        SmallConsortium.rehearse(rehearsal);
        return rehearsal.linesSizedByData();
    }

    private static int trips(String loop) {
        Rehearsal rehearsal = rehearse(loop);
        int trips = SmallConsortium.rehearse(rehearsal).trips().size();
        assertThat(rehearsal.endedEarly()).isFalse();
        return trips;
    }

    private static Rehearsal rehearse(String body) {
        return Script.compile(START + body + "\nwrite(w, $B)").rehearse(ARGS, FULL_SIZE);
    }
}
