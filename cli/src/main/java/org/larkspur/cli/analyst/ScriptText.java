package org.larkspur.cli.analyst;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.larkspur.algebra.library.Procedures;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Exit;
import picocli.CommandLine.Parameters;

/** A script with its arguments, as given on the command line. */
final class ScriptText {
    private static final Pattern WHOLE = Pattern.compile("[+-]?\\d+");
    private static final Pattern DECIMAL = Pattern.compile("[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?");
    private static final Pattern QUOTED = Pattern.compile("\".*\"", Pattern.DOTALL);

    @Parameters(index = "0", paramLabel = "SCRIPT", description = "A DML file, or library:NAME.")
    private Path script;

    @Parameters(
            index = "1..*",
            paramLabel = "NAME=VALUE",
            description = "The script's $NAME: a number, TRUE, FALSE, or else text.")
    private Map<String, String> arguments = new LinkedHashMap<>();

    /** As a submission has it. */
    String text() throws IOException {
        if (script.toString().startsWith(Procedures.PREFIX)) {
            return script.toString();
        }
        return new String(Files.readAllBytes(script), StandardCharsets.UTF_8);
    }

    Map<String, Object> args() {
        Map<String, Object> args = new TreeMap<>();
        arguments.forEach((name, text) -> args.put(name, valueOf(text)));
        return args;
    }

    /** Double quotes keep something that looks like a number as text. */
    static Object valueOf(String text) {
        if (WHOLE.matcher(text).matches()) {
            return whole(text);
        }
        if (DECIMAL.matcher(text).matches()) {
            return Double.valueOf(text);
        }
        if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
            return Boolean.valueOf(text);
        }
        return QUOTED.matcher(text).matches() ? text.substring(1, text.length() - 1) : text;
    }

    /** The interpreter refuses a Long that a double would round, but cannot tell that of a longer number. */
    private static Object whole(String text) {
        BigInteger exact = new BigInteger(text);
        if (exact.bitLength() < Long.SIZE) {
            return exact.longValue();
        }
        double rounded = exact.doubleValue();
        if (Double.isInfinite(rounded)
                || !new BigDecimal(rounded).toBigInteger().equals(exact)) {
            throw new CommandFailure(
                    Exit.BAD_SCRIPT,
                    "the whole number " + text + " would lose its last digits. Add .0 to have it rounded.");
        }
        return rounded;
    }
}
