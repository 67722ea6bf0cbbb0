package org.larkspur.ingest;

/** A cell that cannot be read. The reader adds its column and line. It never holds the cell's text. */
final class BadCell extends Exception {
    private final String advice;

    /**
     * @param problem such as "is not a number"
     * @param advice what to do about it, or nothing
     */
    BadCell(String problem, String advice) {
        super(problem, null, false, false);
        this.advice = advice;
    }

    /** @param place such as "line 7" */
    ImportException at(String column, String place) {
        return new ImportException(
                "column '%s' %s in %s%s".formatted(column, getMessage(), place, advice.isEmpty() ? "" : ". " + advice));
    }
}
