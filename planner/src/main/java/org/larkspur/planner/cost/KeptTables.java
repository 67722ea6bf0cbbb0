package org.larkspur.planner.cost;

import java.util.List;
import org.larkspur.planner.linear.Coverage;

/**
 * What an aggregate takes when the sites keep its X'X.
 *
 * @param kept the tables that stay where they are built
 * @param combined the small tables beside them, which go to the centre once
 * @param traffic of each round trip
 */
public record KeptTables(List<Coverage> kept, List<Coverage> combined, List<Load> traffic) {}
