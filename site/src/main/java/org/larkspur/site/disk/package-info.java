/** Small files that must survive a crash whole. */
package org.larkspur.site.disk;
