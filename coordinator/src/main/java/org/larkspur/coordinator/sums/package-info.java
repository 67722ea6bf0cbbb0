/** The sites' answers to one fragment, added up as they arrive, so that a job's memory does not grow with its sites. */
package org.larkspur.coordinator.sums;
