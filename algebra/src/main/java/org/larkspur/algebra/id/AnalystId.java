package org.larkspur.algebra.id;

/** The person against whom every release is logged. */
public record AnalystId(String name) {
    public AnalystId {
        Names.check("name of an analyst", name);
    }

    @Override
    public String toString() {
        return name;
    }
}
