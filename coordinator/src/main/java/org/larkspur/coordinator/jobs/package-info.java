/** A job from submission to its end: checked, recorded, queued, run on a thread of its own, and recorded again. */
package org.larkspur.coordinator.jobs;
