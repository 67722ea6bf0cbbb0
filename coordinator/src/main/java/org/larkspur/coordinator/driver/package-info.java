/** Runs one attempt of a job: asks the planner for each round trip, combines the partials and checks the accuracy. */
package org.larkspur.coordinator.driver;
