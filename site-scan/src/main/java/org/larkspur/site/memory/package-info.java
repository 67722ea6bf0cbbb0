/**
 * All that grows with a site's rows: the budget, and the row-length values that attempts keep between steps. A kept
 * value is only a cache of its recipe, so under pressure it spills, and beyond that it is dropped.
 *
 * <p>All that grows with the jobs is charged to {@link org.larkspur.site.memory.WorkMemory} before it is taken. Without room, work
 * waits and caches forget.
 */
package org.larkspur.site.memory;
