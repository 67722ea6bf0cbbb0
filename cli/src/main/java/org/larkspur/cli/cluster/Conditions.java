package org.larkspur.cli.cluster;

/** What may differ from one {@code cluster up} to the next. */
public record Conditions(double rttMs, double mbit, long siteMemoryBytes, boolean maskedJoins) {
    public static final Conditions STAND_IN = new Conditions(80, 1000, 64 << 20, false);

    public Conditions {
        if (!(rttMs >= 0 && mbit > 0 && siteMemoryBytes > 0)) {
            throw new IllegalArgumentException(
                    "--rtt-ms must not be negative, and --mbit and --site-memory must be positive");
        }
    }
}
