/** Rewrites, placement, cost, plan checks and explain. */
package org.larkspur.planner;
