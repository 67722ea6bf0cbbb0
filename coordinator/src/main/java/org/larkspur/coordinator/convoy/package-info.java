/**
 * Sends the steps of iterating jobs to the sites together. Left to themselves they trickle in, and every site but the
 * slowest makes lap after lap with a few riders on each. See {@code journal/0054}.
 */
package org.larkspur.coordinator.convoy;
