/** The ranges of aggregates, which no site may tell, and the checks by which the sites confirm that they have no kink. */
package org.larkspur.accuracy.ranges;
