/** Gets the JVM to compile what a burst of jobs needs, before the first one comes. No site and no real job is touched. */
package org.larkspur.coordinator.warmup;
