/** Row-length values that a plan keeps at the sites between round trips, and their recovery when a site loses them. */
package org.larkspur.planner.kept;
