package org.larkspur.kernels.gram;

/**
 * Counts finite terms one at a time: the scalar counterpart of {@link StripTally}. Unequal pairs are found as in Boyer and
 * Moore's majority vote, where each term either joins the leaders or pairs off with one of them.
 */
public final class TermTally {
    private final double cap;
    private long contributing;
    private double cappedMass;
    private double mass;
    private double largest;
    private double second;
    private double leader;
    private long lead;

    public TermTally(double cap) {
        this.cap = cap;
    }

    TermTally(TermSummary counted, double largest, double leader, long lead) {
        this.cap = counted.cap();
        this.contributing = counted.contributing();
        this.cappedMass = counted.cappedMass();
        this.mass = counted.mass();
        this.largest = largest;
        this.second = counted.second();
        this.leader = leader;
        this.lead = lead;
    }

    public void add(double term) {
        if (term == 0) {
            return;
        }
        double magnitude = Math.abs(term);
        contributing++;
        mass += magnitude;
        cappedMass += Math.min(magnitude, cap);
        if (magnitude > second) {
            second = Math.min(magnitude, largest);
            largest = Math.max(magnitude, largest);
        }
        if (lead == 0) {
            leader = term;
        }
        lead += term == leader ? 1 : -1;
    }

    /** Adds what was counted of other terms, under the same cap. Unequal leaders pair off with each other. */
    public void merge(TermTally other) {
        contributing += other.contributing;
        mass += other.mass;
        cappedMass += other.cappedMass;
        second = Math.max(Math.min(largest, other.largest), Math.max(second, other.second));
        largest = Math.max(largest, other.largest);
        long both = leader == other.leader ? lead + other.lead : Math.abs(lead - other.lead);
        leader = other.lead > lead ? other.leader : leader;
        lead = both;
    }

    public TermSummary tally() {
        return new TermSummary(
                contributing, mass, largest + second, second, cap, cappedMass, (contributing - lead) / 2);
    }
}
