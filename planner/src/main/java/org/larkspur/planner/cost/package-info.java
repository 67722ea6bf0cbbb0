/** What a plan would cost: the rehearsed round trips, priced with the sites' measured rates. */
package org.larkspur.planner.cost;
