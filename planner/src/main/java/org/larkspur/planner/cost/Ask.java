package org.larkspur.planner.cost;

import java.util.List;
import org.larkspur.planner.linear.Coverage;

/**
 * One aggregate of a rehearsal, with all that is needed to price each way of answering it.
 *
 * @param kept the scan with carried vectors kept at the sites; empty if no site could run it
 * @param recomputed the scan with carried vectors computed from the data
 * @param needs empty unless it follows from tables of moments
 */
public record Ask(CallSite origin, List<Load> kept, List<Load> recomputed, List<Coverage> needs, boolean fitsKeptGram) {
    public boolean allows(GramPlace place) {
        return switch (place) {
            case SCAN -> !kept.isEmpty();
            case SITES -> fitsKeptGram;
            case CENTRE -> !needs.isEmpty();
        };
    }
}
