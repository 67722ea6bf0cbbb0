package org.larkspur.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.language.machine.Script;
import org.larkspur.language.value.Datasets;

/** A text column's codes are never taken for numbers unless the script asks, however it is run. */
class LevelCodesTest {
    private static final String OPENING = "X = read('X'); y = read('y'); n = nrow(X); h = X[, 5]; m = X[, 6]\n";

    /** Its third level is spelled like the code of its second. */
    private static final Catalog WITH_TEXT = withText("36 months", "rent", "2");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "r = mean(h)",
                "r = colMeans(X)",
                "r = t(X) %*% X",
                "r = t(y) %*% h",
                "r = X %*% matrix(1, 6, 1)",
                "r = rowSums(X[, 4:6])",
                "r = max(h)",
                "r = max(h, 2)",
                "r = h > 1",
                "r = h <= 'rent'",
                "r = X > X[, 1]",
                "r = ppred(h, 1, '>')",
                "r = outer(h, t(seq(1, 3)), '*')",
                "r = 0 + h",
                "z = 0; r = h + z",
                "r = -h",
                "r = round(h)",
                "r = h & m",
                "r = ifelse(h, 1, 0)",
                "r = removeEmpty(target = y, margin = 'rows', select = h)",
                "r = table(m + 1, m + 1, h, 2, 2)",
                "r = aggregate(target = h, groups = m + 1, fn = 'mean', ngroups = 2)",
                "r = diag(m) %*% X",
                "r = lm(X, y)",
                "r = cor(X)",
                "[u, s, v] = svd(X)",
                "r = sum(X[, list('c0', 'home')])",
                "r = sum(cbind(matrix(1, n, 1), y, h))",
                "r = sum(cbind(list(y, h)))",
                "r = sum(rbind(t(y), t(h))[2, ])",
                "r = sum(removeEmpty(target = X, margin = 'rows', select = m))",
                "r = sum(removeEmpty(target = X, margin = 'cols'))",
                "r = sum(removeEmpty(target = X, margin = 'cols', select = matrix('0 0 0 1 1 0', 1, 6)))",
                "r = sum(removeEmpty(target = diag(m), margin = 'rows') %*% X)",
                "r = sum(ifelse(is.na(X), 0, X))",
                "r = sum(ifelse(is.na(t(X)), 0, t(X)))",
                "r = sum(ifelse(m, h, X[, 1:2])[, 2])",
                "r = sum(ifelse(TRUE, h, y))",
                "r = sum(replace(target = X, pattern = NaN, replacement = 999))",
                "r = sum(max(h, h))",
                "r = sum(ppred(h, h, 'max'))",
                "M = matrix(0, n, 2); M[, 2] = h; r = sum(M)",
                "T = t(X); T[1, ] = t(y); r = sum(T)",
                "T = t(cbind(y, y)); T[1, ] = t(h); r = sum(T)",
                "L = list(y, h); r = sum(as.matrix(L[2]))",
                "L = list(y, h); r = L[2] * 2",
                "f = function(Matrix[Double] A) return (Double s) { s = sum(A) }; r = f(h)",
                "r = 0; for (j in 1:ncol(X)) { r = r + mean(X[, j]) }",
                "r = matrix(0, 6, 1); parfor (j in 1:6) { r[j, 1] = sd(X[, j]) }",
                "w = mean(y); while (abs(w) > 0.001) { w = w / 2 }; r = colMeans(X)",
                "if (mean(y ^ 2) > 0) { r = mean(h) }",
                "r = h == 36",
                "r = X == 36",
                "r = 2 != t(X)",
                "r = X[, 4:5] == matrix('0 36', 1, 2)",
                "r = outer(h, matrix('36 60', 1, 2), '==')",
                "r = replace(target = X, pattern = 36, replacement = 0)",
                "r = 0 != h",
                "r = h == 2",
                "r = X == 1",
                "r = replace(target = X, pattern = 1, replacement = NaN)",
                "r = t(h) == 36",
                "r = ifelse(is.na(X), 0, X)[, 5] == 36",
                "r = replace(target = h, pattern = NaN, replacement = 0) == 36",
                "r = replace(target = h, pattern = NaN, replacement = 1) == 0",
                "M = matrix(0, n, 2); M[, 2] = h; r = M[, 2] != 36",
                "r = contains(target = h, pattern = 36)"
            })
    void arithmeticOnCodesIsRefused(String statements) {
        Script script = Script.compile(OPENING + statements + "\nprint('done')");
        List<ThrowingCallable> ways = new ArrayList<>(List.of(() -> federated(script), () -> pooled(script)));
        // A rehearsal cannot know which columns are empty.
        if (!statements.contains("'cols')")) {
            ways.add(() -> SmallConsortium.rehearse(script.rehearse(Map.of(), WITH_TEXT)));
        }
        for (ThrowingCallable way : ways) {
            assertThatThrownBy(way)
                    .hasFieldOrPropertyWithValue("code", ErrorCode.SCRIPT_ERROR)
                    .hasFieldOrPropertyWithValue("line", 2)
                    .hasMessageContaining("column 'home' is text");
        }
    }

    /** Each is compared with the same computation on a table that has the codes as plain numbers. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            sum(h == 'rent')                                     ; sum(h == 2)
            sum(is.element(h, list('2', '36 months')))               ; sum(h != 2)
            sum(is.element(h, list('rent', '36 months')))            ; sum(h < 3)
            sum(is.element(h, 'rent'))                           ; sum(h == 2)
            table(h, m + 1, 3, 2)                                ; table(h, m + 1, 3, 2)
            colSums(table(seq(1, n), h))                         ; colSums(table(seq(1, n), h, n, 3))
            aggregate(target = y, groups = h, fn = 'mean')       ; aggregate(target = y, groups = h, fn = 'mean', ngroups = 3)
            colMeans(X[, list('c0', 'c5')])                      ; colMeans(cbind(X[, 1], m))
            colMeans(ifelse(is.na(X), 0, X)[, 1:4])              ; colMeans(X[, 1:4])
            mean(X[, 4:5][, list('home', 'c3')][, 2 + sum(m < 0)]) ; mean(X[, 4])
            mean(ifelse(FALSE, h, y))                            ; mean(y)
            mean(ifelse(sum(m) < 0, h, y))                       ; mean(y)
            sum(X['lender-2', 'home'] == 'rent')                 ; sum(X[121:240, 5] == 2)
            colMeans(X['lender-1', ][, 1:2])                     ; colMeans(X[1:120, 1:2])
            """)
    void deliberateUsesWork(String byName, String byNumber) {
        Script script = writing(byName);
        Progress.Finished expected = writing(byNumber).runOn(Map.of(), SmallConsortium.POOLED);
        SmallConsortium.rehearse(script.rehearse(Map.of(), WITH_TEXT));
        SmallConsortium.assertSameOutputs(federated(script).result(), expected);
        SmallConsortium.assertSameOutputs(pooled(script), expected);
    }

    /** An approval lists the aggregates, so the check must add nothing to them. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "r = colMeans(X + 0)",
                "r = colSums(X != 0) + colSums(replace(target = X, pattern = -999, replacement = 0) != 0)",
                "r = colSums(X[, 4:5] != matrix('36 0', 1, 2))",
                "r = colSums(is.na(X)) + colSums(X != X) + sum(h == 1) + sum(h < h)",
                "r = colSums(toOneHot(h, 3))",
                "[r, shares] = confusionMatrix(h, h)",
                "r = colSums(outer(h, t(seq(1, 3)), '=='))",
                "r = aggregate(target = h, groups = h, fn = 'count', ngroups = 3)",
                "r = table(ifelse(is.na(h), 4, h), m + 1)",
                "X = replace(target = X, pattern = NaN, replacement = 0); r = sum(X[, 5] == 0)",
                "r = sum(replace(target = h, pattern = 1, replacement = -1) != -1)",
                "r = sum(ifelse(m, 99, h) == 99) + sum(ifelse(m, 4 + m, h) == 5)",
                "X[, 5] = h == 1; r = t(X) %*% X",
                "M = matrix(0, n, 2); M[, 1] = h; M[, 1] = y; r = colSums(M)",
                "C = removeEmpty(target = diag(m), margin = 'rows') %*% X; r = colMeans(C[, 1:4])"
            })
    void aLawfulScriptSendsWhatItWouldOfNumbers(String statements) {
        Script script = Script.compile(OPENING + statements + "; write(r, 'r')");
        SmallConsortium.Outcome ofNumbers =
                SmallConsortium.run(script.start(Map.of(), SmallConsortium.CATALOG, Rounding.NONE));
        assertThat(sent(federated(script))).isEqualTo(sent(ofNumbers));
        SmallConsortium.assertSameOutputs(pooled(script), ofNumbers.result());
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            sum(is.element(h, list('rent', 'tent')))                                  ; no level 'tent'
            sum(is.element(h, list(1, 2)))                                            ; a list of some of its levels
            sum(is.element(y, list('rent')))                                          ; one text column
            sum(y['lender-3', ])                                                      ; no rows at a site named 'lender-3'
            sum(removeEmpty(target = y, margin = 'rows', select = m)['lender-1', ])   ; from a cohort
            """)
    void aNameThatDoesNotFitFails(String value, String message) {
        assertThatThrownBy(() -> federated(writing(value))).hasMessageContaining(message);
        assertThatThrownBy(() -> pooled(writing(value))).hasMessageContaining(message);
    }

    @ParameterizedTest
    @ValueSource(strings = {"h == 2", "2 != h", "replace(target = h, pattern = NaN, replacement = -1) == 0"})
    void aNumberThatAnotherLevelSpellsIsNotTakenForACode(String test) {
        assertThatThrownBy(() -> onLevels("r = " + test, "0", "10+ years", "2 years"))
                .hasMessageContaining("compared with a number");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "r = h == $two",
                "r = h != ifdef($other, 2)",
                "v = 2; r = h == v",
                "v = $two; for (i in 1:2) r = v == h",
                "f = function(Matrix[Double] c, Double v) return (Matrix[Double] is) { is = c == v }; r = f(h, $two)",
                "v = list($two, 3); r = h == as.scalar(v[1])",
                "r = ppred(h, 2, '==')",
                "r = contains(target = h, pattern = $two)",
                "r = is.na(replace(target = h, pattern = $two, replacement = NaN))"
            })
    void norIsOneThatComesByAnArgumentOrAVariable(String statements) {
        assertThatThrownBy(() -> onLevels(statements, "1 year", "10+ years", "2 years"))
                .hasMessageContaining("compared with a number");
    }

    @Test
    void aLevelSpellsANumberAfterZerosToo() {
        assertThatThrownBy(() -> onLevels("r = h == $two", "00", "01", "02"))
                .hasMessageContaining("compared with a number");
    }

    @ParameterizedTest
    @ValueSource(strings = {"h == TRUE", "$yes != h"})
    void aTruthValueIsNotTakenForTheFirstCode(String test) {
        assertThatThrownBy(() -> onLevels("r = " + test, "false", "true", "unknown"))
                .hasMessageContaining("compared with a truth value");
    }

    @Test
    void anArgumentFindsItsLevelByNameOrByItsOwnCode() {
        Progress.Finished second = onLevels("r = h + 0 == 2", "a", "b", "c");

        SmallConsortium.assertSameOutputs(onLevels("r = h == $text", "1", "36", "60"), second);
        SmallConsortium.assertSameOutputs(onLevels("r = h == $two", "01", "02", "03"), second);
        SmallConsortium.assertSameOutputs(onLevels("r = h == $two", "a", "b", "c"), second);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "for (k in 1:3) r = r + (h == k)",
                "k = 1; while (k <= 3) { r = r + (h == k); k = k + 1 }",
                "f = function(Matrix[Double] c, Integer k) return (Matrix[Double] is) { is = c == k };"
                        + " for (k in 1:3) r = r + f(h, k)"
            })
    void aLoopCountsTheCodesOfSuchLevels(String loop) {
        Progress.Finished counted = onLevels("r = 0; " + loop, "10+ years", "1 year", "2 years");

        SmallConsortium.assertSameOutputs(counted, writing("n").runOn(Map.of(), SmallConsortium.POOLED));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ifelse(is.na(X), 0, X)", "replace(target = X, pattern = NaN, replacement = 0)"})
    void aFilledCopyExcusesNoTestOfTheOriginal(String filled) {
        assertThatThrownBy(() -> onLevels("F = " + filled + "; r = h == 0", "no", "unknown", "yes"))
                .hasMessageContaining("compared with a number");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "F[, 5]",
                "t(t(F)[5, ])",
                "cbind(y, F)[, 6]",
                "F[, list('c0', 'home')][, 2]",
                "removeEmpty(target = F, margin = 'rows', select = m)[, 5]",
                "ifelse(m, h, F[, 5])",
                "min(h, F[, 5])",
                "A[, 5]"
            })
    void aFilledColumnMayBeTestedForItsFillWhereverItGoes(String moved) {
        String script = "F = replace(target = X, pattern = NaN, replacement = 0); A = X; A[, 5] = F[, 5]; r = %s == 0";

        assertThat(onLevels(script.formatted(moved), "no", "unknown", "yes")
                        .outputs()
                        .getFirst()
                        .value()
                        .isZero())
                .isTrue();
    }

    private static Progress.Finished onLevels(String statements, String... levels) {
        Script script = Script.compile(OPENING + statements + "; write(sum(r), 'r')");
        Map<String, Object> args = Map.of("two", 2L, "yes", true, "text", "36");
        return SmallConsortium.run(script.start(args, withText(levels), Rounding.NONE))
                .result();
    }

    private static Script writing(String value) {
        return Script.compile(OPENING + "write(%s, 'r')".formatted(value));
    }

    private static List<Fragment> sent(SmallConsortium.Outcome outcome) {
        return outcome.trips().stream()
                .flatMap(List::stream)
                .map(Demand::fragment)
                .toList();
    }

    private static SmallConsortium.Outcome federated(Script script) {
        return SmallConsortium.run(script.start(Map.of(), WITH_TEXT, Rounding.NONE));
    }

    private static Progress.Finished pooled(Script script) {
        return script.runOn(
                Map.of(),
                new Datasets.Pooled(name -> new Datasets.Whole(
                        SmallConsortium.DATA.get(name),
                        WITH_TEXT.map(name).schema(),
                        Optional.of(""),
                        WITH_TEXT.map(name).holdings())));
    }

    /** The fifth column of X is text. */
    private static Catalog withText(String... levels) {
        List<Holding> holdings = new ArrayList<>();
        SmallConsortium.CATALOG.datasets().forEach(map -> holdings.addAll(map.holdings()));
        holdings.replaceAll(held -> {
            List<Column> columns = new ArrayList<>(held.schema().columns());
            if (held.dataset().name().equals("X")) {
                columns.set(4, new Column("home", Column.Kind.TEXT, List.of(levels)));
            }
            return new Holding(
                    held.site(), held.dataset(), new Schema(columns), held.rows(), held.meanKey(), held.keys());
        });
        return new Catalog(holdings);
    }
}
