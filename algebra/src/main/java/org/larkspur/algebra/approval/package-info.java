/**
 * What a site's owner approves: a script, its arguments, and the shapes of the fragments that it may send. The planner
 * writes an approval, and a site checks fragments against one with no knowledge of scripts or plans.
 */
package org.larkspur.algebra.approval;
