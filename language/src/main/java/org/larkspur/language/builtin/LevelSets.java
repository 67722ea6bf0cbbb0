package org.larkspur.language.builtin;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.language.operator.Elementwise;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Items;
import org.larkspur.language.value.Text;
import org.larkspur.language.value.Value;

/** {@code is.element(X[, "home"], list("owner", "family"))}, which tests a text column for any of several levels. */
final class LevelSets {
    private LevelSets() {}

    static void defineIn(Library library) {
        library.define("is.element", "el, set", LevelSets::isElement);
        library.define("is.code", "X, codes, whole?", LevelSets::isCode);
    }

    /** The same for numbers. A caller that knows them to be whole, as a text column's codes are, may spare the test of that. */
    private static Value isCode(Call call) {
        double[] codes = call.graph().need(call.central("codes")).values();
        if (codes.length == 0 || Arrays.stream(codes).anyMatch(code -> code != (int) code)) {
            throw Errors.script("is.code takes one or more whole numbers", "For levels by name, use is.element.");
        }
        Value column = call.value("X");
        Set<Integer> wanted = Arrays.stream(codes).mapToObj(code -> (int) code).collect(Collectors.toSet());
        Value test = isAny(call, column, wanted.stream().mapToInt(code -> code));
        boolean hasNeighbours = wanted.stream().anyMatch(code -> wanted.contains(code + 1));
        return hasNeighbours && !call.flag("whole", false)
                ? call.apply(
                        BinaryOp.AND,
                        test,
                        call.apply(BinaryOp.EQUAL, Elementwise.unary(call.graph(), UnaryOp.FLOOR, column), column))
                : test;
    }

    private static Value isElement(Call call) {
        Value column = Conversions.unwrapped(call.value("el"));
        List<Value> names = call.value("set") instanceof Items items ? items.values() : List.of(call.value("set"));
        if (Naming.levelsOf(column).isEmpty()
                || names.isEmpty()
                || !names.stream().allMatch(name -> Conversions.unwrapped(name) instanceof Text)) {
            throw Errors.script(
                    "is.element takes one text column and a list of some of its levels",
                    "Write is.element(X[, \"home\"], list(\"owner\", \"family\")).");
        }
        IntStream codes = names.stream()
                .map(name -> call.graph().need(((Text) Conversions.unwrapped(name)).characters()))
                .mapToInt(level -> QuotedValues.codeOf(column, level));
        return isAny(call, column, codes);
    }

    /** Levels that are neighbours in the schema share two comparisons, however many they are. */
    private static Value isAny(Call call, Value column, IntStream wanted) {
        int[] codes = wanted.sorted().distinct().toArray();
        List<Value> tests = new ArrayList<>();
        int first = 0;
        for (int last = 0; last < codes.length; last++) {
            if (last + 1 == codes.length || codes[last + 1] > codes[last] + 1) {
                tests.add(between(call, column, codes[first], codes[last]));
                first = last + 1;
            }
        }
        return anyOf(call, tests);
    }

    private static Value between(Call call, Value column, int first, int last) {
        return first == last
                ? call.apply(BinaryOp.EQUAL, column, Central.integer(first))
                : call.apply(
                        BinaryOp.AND,
                        call.apply(BinaryOp.GREATER_OR_EQUAL, column, Central.integer(first)),
                        call.apply(BinaryOp.LESS_OR_EQUAL, column, Central.integer(last)));
    }

    /** Balanced, so that many tests make no deep recipe. */
    private static Value anyOf(Call call, List<Value> tests) {
        int middle = (tests.size() + 1) / 2;
        return tests.size() == 1
                ? tests.getFirst()
                : call.apply(
                        BinaryOp.OR,
                        anyOf(call, tests.subList(0, middle)),
                        anyOf(call, tests.subList(middle, tests.size())));
    }
}
