package org.larkspur.algebra;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/**
 * What an analyst asked for. An argument is a Long, a Double, a Boolean or a String.
 *
 * @param sites those to whose rows the job is confined. If none is named, it has all the sites' rows
 * @param without those whose rows it leaves out
 * @param repeats null unless it is to run on an earlier job's versions
 */
public record Submission(
        AnalystId analyst,
        String script,
        SortedMap<String, Object> args,
        SortedSet<SiteId> sites,
        SortedSet<SiteId> without,
        Repeat repeats) {
    public Submission {
        args = Collections.unmodifiableSortedMap(new TreeMap<>(args));
        sites = Collections.unmodifiableSortedSet(sites == null ? new TreeSet<>() : new TreeSet<>(sites));
        without = Collections.unmodifiableSortedSet(without == null ? new TreeSet<>() : new TreeSet<>(without));
    }

    public Submission(AnalystId analyst, String script, SortedMap<String, Object> args) {
        this(analyst, script, args, SiteChoice.ALL, null);
    }

    public Submission(
            AnalystId analyst, String script, SortedMap<String, Object> args, SiteChoice choice, Repeat repeats) {
        this(analyst, script, args, new TreeSet<>(choice.named()), new TreeSet<>(choice.without()), repeats);
    }

    public SiteChoice choice() {
        return new SiteChoice(sites, without);
    }

    public boolean includes(SiteId site) {
        return choice().includes(site);
    }

    /** Ends the hint of a failure that one site has caused. */
    public static String howToLeaveOut(String site) {
        return howToLeaveOut(List.of(site));
    }

    public static String howToLeaveOut(List<String> sites) {
        return "To run without the rows of %s, name %s in \"without\" (--without), or use without(\"%s\") in Python."
                .formatted(String.join(", ", sites), sites.size() == 1 ? "it" : "them", String.join("\", \"", sites));
    }

    public static LarkspurException noSuchSite(String site, List<?> known) {
        return new LarkspurException(
                ErrorCode.SCRIPT_ERROR, "there is no site named '" + site + "'", "The sites are " + known + ".");
    }

    /** What the first run of a repeat read. Today's catalog may give its names another meaning. */
    public Optional<Set<DatasetName>> repeatedDatasets() {
        return Optional.ofNullable(repeats)
                .filter(first -> !first.datasets().isEmpty())
                .map(first -> first.datasets().stream().map(DatasetName::new).collect(Collectors.toSet()));
    }
}
