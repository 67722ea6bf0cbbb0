/** A site's data, as immutable, checksummed versions. */
package org.larkspur.site.store;
