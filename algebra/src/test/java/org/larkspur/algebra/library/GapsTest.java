package org.larkspur.algebra.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;

class GapsTest {
    private static final DatasetName LOANS = new DatasetName("loans");
    private static final Namespace NAMES = new Namespace(
            "loans",
            name -> Optional.of(new Schema(List.of(Column.number("a"), Column.number("b"))))
                    .filter(_ -> name.equals("loans")));
    private static final Signature SIGNATURE = Signature.of("""
            #@ data: dataset
            #@ where?: cohort
            #@ expected?: condition
            #@ label?: column
            #@ label_gaps?: columns
            """).orElseThrow();

    /** The digits are for a of 0, -2 and missing, each with b of 0, -2 and missing. They are what SQL selects. */
    @ParameterizedTest
    @CsvSource(delimiter = '~', textBlock = """
            where    ~ a                ~ 000 111 000
            expected ~ a                ~ 000 111 000
            where    ~ !a               ~ 111 000 000
            where    ~ !!a              ~ 000 111 000
            where    ~ a * b            ~ 000 010 000
            where    ~ fillna(a, 1)     ~ 000 111 111
            where    ~ a & b            ~ 000 010 000
            where    ~ a | b < 0        ~ 010 111 010
            where    ~ !(a & b)         ~ 111 100 100
            where    ~ !(a | !b)        ~ 010 000 000
            label    ~ a | b            ~ 010 111 010
            label    ~ max(a & b, 0)    ~ 000 010 000
            """)
    void aMissingFlagIsNeitherTrueNorFalse(String name, String formula, String expected) {
        RowExpr recipe = NAMES.one(read(name, formula, name).getFirst()).recipe();
        StringBuilder found = new StringBuilder();
        double[] values = {0, -2, Double.NaN};
        for (double a : values) {
            for (double b : values) {
                Cells sum = (Cells) PlainEvaluator.evaluate(
                        new Fragment.Sums(Cohort.allOf(LOANS), recipe), Map.of(LOANS, Matrix.row(a, b)));
                found.append(sum.values().get(0, 0) == 0 ? 0 : 1);
            }
        }
        assertThat(found).hasToString(expected.replace(" ", ""));
    }

    @Test
    void xorIsRefused() {
        assertThatThrownBy(() -> NAMES.one(Formula.parse("xor(a, b)"))).hasMessageContaining("no function 'xor'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '~', textBlock = """
            a                          ~
            log(a) + b                 ~
            !is.nan(a) & a > 90        ~
            a > 90                     ~ is.nan(a)
            b * !a                     ~ is.nan(a)
            in(b, "x") | a | b > a     ~ is.nan(b), is.nan(a)
            fillna(a, 0) > b           ~ is.nan(b)
            `a\\`, \\\\` == "bad"      ~ is.nan(`a\\`, \\\\`)
            """)
    void theGapsThatALabelWouldHideFollowFromIt(String label, String gaps) {
        assertThat(read("label", label, "label_gaps")).isEqualTo(gaps == null ? List.of() : Formula.parseList(gaps));
    }

    private static List<Formula> read(String name, String value, String wanted) {
        return SIGNATURE.match(Map.of("data", "loans", name, value)).entrySet().stream()
                .filter(argument -> argument.getKey().name().equals(wanted))
                .flatMap(argument -> argument.getKey().formulas(argument.getValue()).stream())
                .toList();
    }
}
