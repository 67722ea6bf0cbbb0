package org.larkspur.prediction.runtime;

/** What a job can show of its predicted loops. One thread writes it, and any may read. */
public final class LoopProgress {
    /**
     * @param passes the passes over the data that corrected or checked a prediction, in tries that failed too
     * @param evaluations the aggregates that the sites computed in those
     * @param iterations those that the result takes from a checked prediction
     */
    public record Figures(int passes, int evaluations, int iterations) {}

    private volatile Figures figures = new Figures(0, 0, 0);

    public Figures figures() {
        return figures;
    }

    void evaluated(int evaluations) {
        figures = new Figures(figures.passes + 1, figures.evaluations + evaluations, figures.iterations);
    }

    void predicted(int iterations) {
        figures = new Figures(figures.passes, figures.evaluations, iterations);
    }
}
