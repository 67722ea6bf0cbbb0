/** The physical plan's operators, and the one place that turns an aggregate and the planner's choices into them. */
package org.larkspur.planner.physical;
