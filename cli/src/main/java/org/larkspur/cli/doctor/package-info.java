/** Finds what is wrong with an installation before a job does. It changes nothing, and the node need not be running. */
package org.larkspur.cli.doctor;
