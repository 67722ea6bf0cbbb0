package org.larkspur.algebra.id;

/** One accepted script. */
public record JobId(String name) {
    public JobId {
        Names.check("job's id", name);
    }

    @Override
    public String toString() {
        return name;
    }
}
