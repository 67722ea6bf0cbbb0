package org.larkspur.algebra.library;

import java.util.Collections;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.ShippedText;

/** The library's scripts, which ship inside the jar. */
public final class Procedures {
    /** A submission names a procedure so, in place of its text. */
    public static final String PREFIX = "library:";

    private static final String INCLUDE = Signature.MARK + "include ";

    /** What follows this line makes a script of a part by itself, and is not included. */
    private static final String STANDALONE = "(?s)" + Signature.MARK + "standalone\n.*";

    /** By name, each with the parts that it includes. */
    public static final SortedMap<String, String> TEXTS = load();

    /** Changes with any character of any of them. */
    public static final String VERSION = Sha256.hex(TEXTS.toString()).substring(0, 16);

    private Procedures() {}

    /** The script itself, unless it is the name of a procedure. */
    public static String expand(String script) {
        if (!script.matches(PREFIX + "\\S*")) {
            return script;
        }
        return Optional.ofNullable(TEXTS.get(script.substring(PREFIX.length())))
                .orElseThrow(() -> new LarkspurException(
                        ErrorCode.SCRIPT_ERROR,
                        "the library has no such procedure",
                        "It has " + String.join(", ", TEXTS.keySet()) + "."));
    }

    /** Whether a stored job's script is that procedure, as some release had it. Each keeps its first line for good. */
    public static boolean isEditionOf(String stored, String procedure) {
        return TEXTS.containsValue(procedure)
                && stored.lines().findFirst().equals(procedure.lines().findFirst());
    }

    private static SortedMap<String, String> load() {
        SortedMap<String, String> texts = new TreeMap<>();
        for (String name : Parameter.wordsOf(file("procedures.txt"))) {
            String own = file(name + ".dml");
            String parts = own.lines()
                    .filter(line -> line.startsWith(INCLUDE))
                    .flatMap(line -> Parameter.wordsOf(line.substring(INCLUDE.length())).stream())
                    .map(part -> "\n" + file("parts/" + part + ".dml").replaceFirst(STANDALONE, ""))
                    .collect(Collectors.joining());
            texts.put(name, own + parts);
        }
        return Collections.unmodifiableSortedMap(texts);
    }

    private static String file(String name) {
        return ShippedText.beside(Procedures.class, name);
    }
}
