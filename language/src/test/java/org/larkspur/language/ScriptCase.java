package org.larkspur.language;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.larkspur.algebra.ErrorCode;

/**
 * One case of a file in {@code src/test/resources/cases}. A line {@code ## title} starts each, and what comes before
 * the first is put in front of all. Comments say what is expected: {@code #> text} a printed line, {@code #! CODE} a
 * failure on that line, {@code # trips: n} the round trips, {@code # asks: n} the aggregates, and
 * {@code # only when run} that a rehearsal cannot foresee the failure.
 */
record ScriptCase(String title, String script) {
    private static final Pattern MARK = Pattern.compile("#! (\\w+)");

    record Failure(ErrorCode code, int line) {}

    static List<ScriptCase> all() {
        try (Stream<Path> files = Files.list(Path.of("src/test/resources/cases"))) {
            List<ScriptCase> cases = new ArrayList<>();
            for (Path file : files.sorted().toList()) {
                String[] parts = Files.readString(file).split("(?m)^## ", -1);
                for (int i = 1; i < parts.length; i++) {
                    String title = file.getFileName() + ": "
                            + parts[i].lines().findFirst().orElseThrow();
                    cases.add(new ScriptCase(title, parts[0] + "## " + parts[i]));
                }
            }
            return cases;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Optional<Failure> failure() {
        return MARK.matcher(script)
                .results()
                .findFirst()
                .map(mark -> new Failure(ErrorCode.valueOf(mark.group(1)), (int)
                        script.substring(0, mark.end()).lines().count()));
    }

    List<String> printed() {
        return after("#> ").toList();
    }

    Optional<Integer> count(String what) {
        return after("# " + what + ": ").map(Integer::valueOf).findFirst();
    }

    boolean failsOnlyWhenRun() {
        return script.contains("# only when run");
    }

    private Stream<String> after(String mark) {
        return script.lines()
                .filter(line -> line.contains(mark))
                .map(line -> line.substring(line.indexOf(mark) + mark.length()));
    }
}
