/** What one planning may take of a core and of the heap. */
package org.larkspur.planner.budget;
