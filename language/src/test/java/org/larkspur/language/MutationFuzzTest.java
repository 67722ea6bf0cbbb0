package org.larkspur.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.language.SmallConsortium.ARGS;
import static org.larkspur.language.SmallConsortium.CATALOG;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.builtin.Library;
import org.larkspur.language.machine.Script;

/** Damaged scripts must fail by name, or else give what the pooled run gives. A seed replays any finding. */
class MutationFuzzTest {
    private static final int MUTANTS = Integer.getInteger("mutants", 6000);
    private static final Pattern TOKEN = Pattern.compile("\"[^\"\n]*\"|%\\*%|\\$?[\\w.]+|\\S");
    static final List<String> ODDITIES = List.of(
            "0",
            "1",
            "2",
            "-1",
            "1e300",
            "NaN",
            "X",
            "t(X)",
            "\"\"",
            "list()",
            "matrix(0,0,0)",
            "\0",
            "/*",
            "\"",
            "\\");

    @Test
    void mutantsFailByNameOrAgreeWithThePooledRun() {
        List<String> seeds = seeds();
        List<String> words = Library.STANDARD.names().stream().sorted().toList();
        List<String> findings = new ArrayList<>();
        int completed = 0;
        for (int seed = 0; seed < MUTANTS; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            String mutant = mutate(pick(seeds, random), words, random);
            try {
                completed += completes(mutant) ? 1 : 0;
            } catch (RuntimeException | AssertionError e) {
                findings.add("seed %d: %s at %s in%n%s"
                        .formatted(
                                seed, e, Stream.of(e.getStackTrace()).limit(3).toList(), mutant.strip()));
            }
        }
        assertThat(findings).isEmpty();
        assertThat(completed).isGreaterThan(MUTANTS / 50);
    }

    @Test
    void deepNestingIsALimitAndNotAStackOverflow() {
        for (String opening : List.of("(", "-", "!", "f(", "X[", "[", "2^", "1+", "1|1&1<1+1*1%%1%*%(")) {
            assertThatThrownBy(() -> Script.compile("a = " + opening.repeat(10_000) + "1"))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
        }
        for (String opening : List.of("if (TRUE) ", "while (TRUE) {", "if (TRUE) {} else ")) {
            assertThatThrownBy(() -> Script.compile(opening.repeat(10_000)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
        }
    }

    static List<String> seeds() {
        return ScriptCase.all().stream()
                .filter(each -> !each.title().startsWith("round-trips")
                        && !each.script().contains("LIMIT_EXCEEDED"))
                .map(each -> each.script().replaceAll("#.*", ""))
                .toList();
    }

    /** A mutant that the rehearsal gives up on may loop for seconds, so only the others are run. */
    static boolean completes(String text) {
        Script script;
        Progress.Finished result;
        try {
            script = Script.compile(text);
            script.datasets(ARGS, CATALOG);
            Rehearsal rehearsal = script.rehearse(ARGS, CATALOG);
            SmallConsortium.rehearse(rehearsal);
            if (rehearsal.endedEarly()) {
                return false;
            }
            result = SmallConsortium.run(script.start(ARGS, CATALOG, Rounding.NONE))
                    .result();
        } catch (LarkspurException named) {
            assertThat(named.line()).isPositive();
            return false;
        }
        return agreesWithPooled(script, result);
    }

    /** The pooled run computes everything at once, so it alone may trip over a value that is never used. */
    private static boolean agreesWithPooled(Script script, Progress.Finished result) {
        Progress.Finished pooled;
        try {
            pooled = script.runOn(ARGS, SmallConsortium.POOLED);
        } catch (LarkspurException named) {
            // A function that asks about the sites themselves, such as siteRows, has no pooled value to agree with.
            if (named.hint().equals("A pooled run has no sites.")) {
                return false;
            }
            assertThat(named.code())
                    .as(named.getMessage())
                    .isIn(ErrorCode.NUMERICALLY_UNSTABLE, ErrorCode.LIMIT_EXCEEDED);
            return false;
        }
        if (pooled.outputs().stream()
                .flatMapToDouble(output -> Arrays.stream(output.value().values()))
                .allMatch(Double::isFinite)) {
            SmallConsortium.assertSameOutputs(result, pooled);
        }
        return true;
    }

    private static String mutate(String script, List<String> words, SplittableRandom random) {
        List<MatchResult> tokens = TOKEN.matcher(script).results().toList();
        MatchResult victim = pick(tokens, random);
        String replacement = switch (random.nextInt(6)) {
            case 0 -> "";
            case 1 -> victim.group() + " " + pick(tokens, random).group();
            case 2 -> pick(words, random);
            case 3 -> pick(tokens, random).group();
            case 4 -> pick(words, random) + "(" + victim.group() + ")";
            default -> pick(ODDITIES, random);
        };
        return script.substring(0, victim.start()) + replacement + script.substring(victim.end());
    }

    private static <T> T pick(List<T> choices, SplittableRandom random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
