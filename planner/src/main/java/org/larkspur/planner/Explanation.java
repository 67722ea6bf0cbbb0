package org.larkspur.planner;

import java.util.List;

/** A plan as the analyst sees it. It is sent as JSON just as it stands, and {@link #text} is the same for a terminal. */
public record Explanation(Estimate estimate, List<Operator> operators, List<Choice> choices, String text) {
    /**
     * @param passes and {@code memoryBytes} are those of the busiest site
     * @param maskedBytes between the sites, for the masked products that are not built yet
     * @param maskedSeconds their wire time, which is part of {@code seconds}
     */
    public record Estimate(
            long roundTrips,
            long bytesFromSites,
            long bytesToSites,
            long passes,
            long memoryBytes,
            double seconds,
            long maskedBytes,
            double maskedSeconds) {}

    /**
     * @param place central, push-down, keep-remote or combine
     * @param inputs the ids of other operators
     * @param times how often it is expected to run
     */
    public record Operator(
            int id,
            int line,
            String name,
            String shape,
            String place,
            List<Integer> inputs,
            List<String> sites,
            long times) {}

    public record Choice(String name, int line, String subject, List<Alternative> alternatives) {}

    public record Alternative(String name, boolean chosen, Estimate estimate) {}
}
