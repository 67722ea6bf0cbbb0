package org.larkspur.language;

/**
 * A branch that a run has taken one way, and that another engine's rounding may take the other.
 *
 * @param carried whether its condition rests on an earlier turn of its loop
 */
public record Fork(Visit visit, boolean outcome, int line, boolean carried) {
    /** @param earlier how often the run had been at that branch before */
    public record Visit(int branch, int earlier) {}
}
