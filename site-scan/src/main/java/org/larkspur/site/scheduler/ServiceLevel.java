package org.larkspur.site.scheduler;

import java.util.List;

/**
 * The levels of a multilevel queue. A job's level follows from the service that it has had, counted in operations for each
 * row, so sites of all sizes agree on it. A gradient on 400 columns takes 1,600, and their X'X 160,000.
 *
 * <p>The consumers of one level share one reader of each table. A pass lasts as long as all its consumers' work together,
 * so one reader for all levels would make each step of a short job wait for a step of every other ({@code journal/1595}).
 */
public enum ServiceLevel {
    /** A query, or a short loop of very light steps. */
    BRIEF(1280, 1 << 15, 3 / 4.0),
    /** Costly tables that several jobs may wait for. No job is charged for them. */
    SHARED(0, 0, 3 / 4.0),
    /** The first few dozen steps of a descent. */
    SHORT(5120, 1 << 17, 2 / 3.0),
    /** Light steps without end. */
    LONG(5120, Double.POSITIVE_INFINITY, 1 / 2.0),
    /**
     * Many vectors in each pass, or any work on wide curves ({@code journal/8300}). Such a job does not sink with age, or a
     * burst's longest would be left to run alone.
     */
    WIDE(1 << 18, Double.POSITIVE_INFINITY, 1 / 2.0),
    /** More than a table of moments in each pass. */
    HEAVY(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY, 1);

    private static final List<ServiceLevel> OF_JOBS = List.of(BRIEF, SHORT, LONG, WIDE, HEAVY);

    private final double mostPerPass;
    private final double mostInAll;

    /** Its part of the time that the levels before it leave, if any level after it has work. */
    final double share;

    ServiceLevel(double mostPerPass, double mostInAll, double share) {
        this.mostPerPass = mostPerPass;
        this.mostInAll = mostInAll;
        this.share = share;
    }

    /**
     * The limit for a pass holds on average, with one pass to spare. So a job keeps its level through a costlier first step,
     * a rebuilt value or a check of ranges.
     */
    static ServiceLevel after(long service, long passes) {
        return OF_JOBS.stream()
                .filter(level -> service <= Math.min(level.mostInAll, level.mostPerPass * (passes + 1)))
                .findFirst()
                .orElseThrow();
    }

    /** Whether its jobs ask for only a few vectors at a time. */
    boolean isLight() {
        return this == BRIEF || this == SHORT || this == LONG;
    }
}
