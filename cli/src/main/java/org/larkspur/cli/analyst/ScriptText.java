package org.larkspur.cli.analyst;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import picocli.CommandLine.Parameters;

/** A script with its arguments, as given on the command line. */
final class ScriptText {
    private static final Pattern WHOLE = Pattern.compile("[+-]?\\d+");
    private static final Pattern DECIMAL = Pattern.compile("[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?");
    private static final Pattern QUOTED = Pattern.compile("\".*\"", Pattern.DOTALL);

    @Parameters(index = "0", paramLabel = "SCRIPT", description = "A DML file.")
    private Path script;

    @Parameters(
            index = "1..*",
            paramLabel = "NAME=VALUE",
            description = "The script's $NAME: a number, TRUE, FALSE, or else text.")
    private Map<String, String> arguments = new LinkedHashMap<>();

    String text() throws IOException {
        return new String(Files.readAllBytes(script), StandardCharsets.UTF_8);
    }

    Map<String, Object> args() {
        Map<String, Object> args = new TreeMap<>();
        arguments.forEach((name, text) -> args.put(name, valueOf(text)));
        return args;
    }

    /** Double quotes keep something that looks like a number as text. */
    static Object valueOf(String text) {
        if (WHOLE.matcher(text).matches() && new BigInteger(text).bitLength() < Long.SIZE) {
            return Long.valueOf(text);
        }
        if (DECIMAL.matcher(text).matches()) {
            return Double.valueOf(text);
        }
        if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
            return Boolean.valueOf(text);
        }
        return QUOTED.matcher(text).matches() ? text.substring(1, text.length() - 1) : text;
    }
}
