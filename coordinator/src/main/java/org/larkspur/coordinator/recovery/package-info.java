/**
 * Lets an attempt outlive its leader. A run is a function of its script, its combined replies and what its planner was
 * told. The leader stores those in the background, and the next one replays the script over them and carries on. All
 * that is stored is a cache of what the sites would say again, so losing any of it costs only time.
 */
package org.larkspur.coordinator.recovery;
