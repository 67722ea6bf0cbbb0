package org.larkspur.language;

import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.id.DatasetName;

/** A compiled DML script. It is immutable, and may be shared between threads. */
public final class Script {
    private Script() {}

    /** @throws LarkspurException if the text is not DML, or uses a name that it never defines */
    public static Script compile(String text) {
        throw new UnsupportedOperationException();
    }

    /** An argument is a Long, a Double, a Boolean or a String. */
    public Execution start(Map<String, Object> args, Catalog catalog, Rounding rounding) {
        return start(args, catalog, rounding, Speculation.ON);
    }

    public Execution start(Map<String, Object> args, Catalog catalog, Rounding rounding, Speculation speculation) {
        throw new UnsupportedOperationException();
    }

    public Rehearsal rehearse(Map<String, Object> args, Catalog catalog) {
        return rehearse(args, catalog, Speculation.ON);
    }

    public Rehearsal rehearse(Map<String, Object> args, Catalog catalog, Speculation speculation) {
        throw new UnsupportedOperationException();
    }

    /** The catalog's datasets that the script might read. */
    public Set<DatasetName> datasets(Map<String, Object> args, Catalog catalog) {
        throw new UnsupportedOperationException();
    }

    /** Runs on whole matrices in this process, with no rewrites, no privacy rules and no limit on memory. */
    public Progress.Finished runPooled(Map<String, Object> args, Function<DatasetName, Matrix> data) {
        throw new UnsupportedOperationException();
    }
}
