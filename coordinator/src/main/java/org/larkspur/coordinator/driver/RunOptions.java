package org.larkspur.coordinator.driver;

import java.util.Map;

/**
 * How to run a script, as opposed to what it computes.
 *
 * @param tolerance the relative error that the analyst accepts
 * @param force alternatives to take whatever they cost, by the name of the choice. They gain a way to compare plans.
 *     There are none by default, because the planner's own choice was within 1.25 times the best forced one in 18
 *     of 20 unseen cases. Give one to measure a plan, or where the planner is seen to choose badly. See journal/0221
 */
public record RunOptions(double tolerance, Map<String, String> force) {
    public static final double DEFAULT_TOLERANCE = 1e-9;
    public static final RunOptions DEFAULT = new RunOptions(DEFAULT_TOLERANCE, Map.of());

    public RunOptions {
        force = Map.copyOf(force);
    }
}
