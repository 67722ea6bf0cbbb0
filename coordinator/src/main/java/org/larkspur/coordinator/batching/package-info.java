/**
 * Sends the steps of iterating jobs to the sites together. Left to themselves they trickle in, and every site but the
 * slowest makes pass after pass with a few consumers on each. See {@code journal/0054}.
 */
package org.larkspur.coordinator.batching;
