/** Learns from rehearsals which shapes of fragment a script can send, so that a site's owner can approve them. */
package org.larkspur.planner.approval;
