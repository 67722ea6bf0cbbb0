package org.larkspur.algebra;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import org.larkspur.algebra.id.AnalystId;

/** What an analyst asked for. An argument is a Long, a Double, a Boolean or a String. */
public record Submission(AnalystId analyst, String script, SortedMap<String, Object> args) {
    public Submission {
        args = Collections.unmodifiableSortedMap(new TreeMap<>(args));
    }
}
