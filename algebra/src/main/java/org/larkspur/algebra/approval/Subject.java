package org.larkspur.algebra.approval;

import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Sha256;

/** A script with its arguments. Text is quoted, so that it never reads as a number. */
public record Subject(String scriptSha256, SortedMap<String, String> args) {
    public Subject {
        args = Collections.unmodifiableSortedMap(new TreeMap<>(args));
    }

    /** An argument is a Long, a Double, a Boolean or a String. */
    public static Subject of(String script, Map<String, Object> args) {
        return ofHash(Sha256.hex(script), args);
    }

    public static Subject ofHash(String scriptSha256, Map<String, Object> args) {
        SortedMap<String, String> written = new TreeMap<>();
        args.forEach(
                (name, value) -> written.put(name, value instanceof String ? "'" + value + "'" : value.toString()));
        return new Subject(scriptSha256, written);
    }

    public Lineage lineage() {
        Lineage.Builder hash = Lineage.of("subject").add(scriptSha256);
        args.forEach((name, value) -> hash.add(name).add(value));
        return hash.build();
    }
}
