package org.larkspur.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.language.Demand;
import org.larkspur.language.Progress;
import org.larkspur.language.Rehearsal;
import org.larkspur.language.Rounding;
import org.larkspur.language.machine.Script;
import org.larkspur.planner.rewrite.RewriteRules;
import org.larkspur.planner.rewrite.RowTraits;
import org.larkspur.planner.rewrite.Rule;
import org.larkspur.planner.rewrite.SiteGroups;
import org.larkspur.planner.rewrite.Stage;

/**
 * Each rule has a script in {@code src/test/rules} that is named after it. The {@code .plan} beside it shows each of the
 * script's aggregates before and after the rule, with the premises that the sites must confirm.
 */
class RulesTest {
    private static final Path RULES = Path.of("src/test/rules");
    private static final Catalog CATALOG = StandIn.catalog(false);

    @TestFactory
    List<DynamicTest> beforeAndAfter() throws IOException {
        return ExpectedFiles.in(RULES, RulesTest::rewrite);
    }

    @Test
    void everyRuleHasAScriptThatItRewrites() throws IOException {
        for (String name : rules().keySet()) {
            assertThat(rewrite(name, Files.readString(RULES.resolve(name + ".dml"))))
                    .as(name)
                    .contains("  after ");
        }
    }

    private static Map<String, Rule> rules() {
        RewriteRules rules = new RewriteRules(RowTraits.memo(), new SiteGroups(CATALOG), Rounding.NONE);
        return Stream.of(Stage.values())
                .flatMap(stage -> rules.of(stage).stream())
                .collect(Collectors.toMap(rule -> rule.getClass().getSimpleName(), rule -> rule));
    }

    private static String rewrite(String name, String script) {
        Rule rule = Objects.requireNonNull(rules().get(name), name + " is not listed in Rules");
        Formulas formulas = new Formulas();
        StringBuilder text = new StringBuilder();
        Rehearsal rehearsal = Script.compile(script).rehearse(Map.of(), CATALOG);
        while (rehearsal.advance() instanceof Progress.Waiting(List<Demand> demands)) {
            for (Demand demand : demands) {
                Fragment before = demand.fragment();
                Fragment after = rule.apply(before);
                text.append("line %d\n".formatted(demand.line()));
                if (after.equals(before)) {
                    text.append("  stays   %s\n".formatted(formulas.of(before)));
                } else {
                    text.append("  before  %s\n  after   %s\n".formatted(formulas.of(before), formulas.of(after)));
                    rule.premises(before)
                            .forEach(bound -> text.append("  if      abs(%s) <= %.0e\n"
                                    .formatted(formulas.of(bound.value()), bound.limit())));
                }
                demand.supply(Matrix.filled(before.resultRows(), before.resultCols(), 0));
            }
        }
        return text.toString();
    }
}
