package org.larkspur.language.machine;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.language.Demand;
import org.larkspur.language.Execution;
import org.larkspur.language.Progress;
import org.larkspur.language.Rehearsal;
import org.larkspur.language.Rounding;
import org.larkspur.language.Scenario;
import org.larkspur.language.Speculation;
import org.larkspur.language.builtin.Arguments;
import org.larkspur.language.program.Program;
import org.larkspur.language.program.ReadNames;
import org.larkspur.language.value.Datasets;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Limits;

/** A compiled DML script. It is immutable, and may be shared between threads. */
public final class Script {
    private static final Pattern WORD_OR_SIGN = Pattern.compile("[\\w.]+|\\S");
    private static final int BYTES_OF_A_TOKEN = 256;

    private final Program program;

    private Script(Program program) {
        this.program = program;
    }

    /** @throws LarkspurException if the text is not DML, or uses a name that it never defines */
    public static Script compile(String text) {
        return new Script(Program.compile(text));
    }

    /** An estimate from above, in which comments count too. */
    public static long bytesToCompile(String text) {
        return BYTES_OF_A_TOKEN * WORD_OR_SIGN.matcher(text).results().count();
    }

    /** An argument is a Long, a Double, a Boolean or a String. */
    public Execution start(Map<String, Object> args, Catalog catalog, Rounding rounding) {
        return start(args, catalog, rounding, Speculation.ON);
    }

    public Execution start(Map<String, Object> args, Catalog catalog, Rounding rounding, Speculation speculation) {
        return new Run(program, args, new Datasets.Federated(catalog), rounding, speculation);
    }

    /** A run with a rehearsal's small allowance of time, for answers that may be made up and so may keep a loop from ending. */
    public Execution startBrief(Map<String, Object> args, Catalog catalog, Rounding rounding) {
        return new Run(
                program,
                args,
                new Datasets.Federated(catalog),
                rounding,
                Speculation.OFF,
                Limits.REHEARSAL,
                Optional.empty());
    }

    public Rehearsal rehearse(Map<String, Object> args, Catalog catalog) {
        return rehearse(args, catalog, Speculation.ON);
    }

    public Rehearsal rehearse(Map<String, Object> args, Catalog catalog, Speculation speculation) {
        return rehearse(args, catalog, speculation, Scenario.TYPICAL);
    }

    public Rehearsal rehearse(Map<String, Object> args, Catalog catalog, Speculation speculation, Scenario scenario) {
        return new RehearsedRun(program, args, catalog, speculation, scenario, Map.of(), Limits.REHEARSAL);
    }

    /** Gets as far as a run has, from that run's answers, and demands only the aggregates that are still to come. */
    public Rehearsal rehearseRest(
            Map<String, Object> args, Catalog catalog, Speculation speculation, Map<Lineage, Matrix> answers) {
        return new RehearsedRun(program, args, catalog, speculation, Scenario.TYPICAL, answers, Limits.REHEARSAL);
    }

    /**
     * How often the script will wait for an aggregate that counts, whatever the data. It rehearses much further than a plan
     * does, but only as far as the first branch that the data decide.
     *
     * @param enough it stops counting there
     * @throws LarkspurException if the script is certain to fail on the way
     */
    public int certainRounds(Map<String, Object> args, Catalog catalog, Predicate<Demand> counts, int enough) {
        return new RehearsedRun(
                        program, args, catalog, Speculation.ON, Scenario.TYPICAL, Map.of(), Limits.LONG_REHEARSAL)
                .countCertainRounds(counts, enough);
    }

    /** The catalog's datasets that the script is expected to read. Names that it computes are taken from a rehearsal, which can miss one that depends on the data. */
    public Set<DatasetName> datasets(Map<String, Object> args, Catalog catalog) {
        Set<String> typed = program.signature()
                .map(signature -> Arguments.datasets(signature, args, catalog))
                .orElse(Set.of());
        ReadNames.Found found = program.readNames().given(args);
        Set<DatasetName> rehearsed = found.someAreComputed() ? readInRehearsal(args, catalog) : Set.of();
        return catalog.names().stream()
                .filter(dataset -> found.names().contains(dataset.name())
                        || typed.contains(dataset.name())
                        || rehearsed.contains(dataset))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private Set<DatasetName> readInRehearsal(Map<String, Object> args, Catalog catalog) {
        Set<DatasetName> read = new TreeSet<>();
        try {
            Rehearsal rehearsal = rehearse(args, catalog.reportingTo(read::add));
            while (rehearsal.advance() instanceof Progress.Waiting(List<Demand> demands)) {
                demands.forEach(RehearsedRun::supplyZeros);
            }
        } catch (LarkspurException failure) {
            // The real run meets any other failure at the same place, and reports it.
            if (failure.code() == ErrorCode.CANCELLED) {
                throw failure;
            }
        }
        return read;
    }

    /** A finished run's outputs as the analyst gets them, with NaN for each figure that the library withholds. */
    public List<Progress.Output> outputsOf(Progress.Finished run) {
        return program.isOfTheLibrary()
                ? run.outputs().stream().map(PackedTables::restored).toList()
                : run.outputs();
    }

    /** Runs on whole matrices in this process, with no rewrites, no privacy rules and all the memory there is. */
    public Progress.Finished runOn(Map<String, Object> args, Datasets.Pooled data) {
        try {
            var run = (Progress.Finished) new Run(program, args, data, Rounding.NONE, Speculation.OFF).advance();
            return new Progress.Finished(outputsOf(run), run.lines());
        } catch (OutOfMemoryError _) {
            throw Errors.limit(
                    "the pooled run needs more memory than this machine can give it",
                    "Use smaller matrices, or fewer rows.");
        }
    }

    /** The same, on matrices whose columns have no names. */
    public Progress.Finished runPooled(Map<String, Object> args, Function<DatasetName, Matrix> data) {
        return runOn(
                args,
                new Datasets.Pooled(data.andThen(
                        cells -> cells == null ? null : new Datasets.Whole(cells, new Schema(List.of())))));
    }
}
