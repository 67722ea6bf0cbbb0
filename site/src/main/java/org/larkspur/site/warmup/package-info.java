/** Has the JVM compile a site's hot code before the first jobs come, by running it on rows that belong to nobody. */
package org.larkspur.site.warmup;
