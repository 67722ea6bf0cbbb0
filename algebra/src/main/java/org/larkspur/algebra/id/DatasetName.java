package org.larkspur.algebra.id;

/** What a script passes to {@code read}. */
public record DatasetName(String name) implements Comparable<DatasetName> {
    public DatasetName {
        Names.check("dataset's name", name);
    }

    @Override
    public int compareTo(DatasetName other) {
        return name.compareTo(other.name);
    }

    @Override
    public String toString() {
        return name;
    }
}
