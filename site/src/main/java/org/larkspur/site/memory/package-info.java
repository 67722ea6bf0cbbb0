/**
 * All that grows with a site's rows: the budget, and the row-length values that attempts keep between steps. A kept
 * value is only a cache of its recipe, so under pressure it spills, and beyond that it is dropped.
 */
package org.larkspur.site.memory;
