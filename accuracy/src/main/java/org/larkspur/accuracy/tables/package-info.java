/** Lets all runs of a job use one X'X at each site, by adding a perturbed run's errors to the table and not to its rows. */
package org.larkspur.accuracy.tables;
