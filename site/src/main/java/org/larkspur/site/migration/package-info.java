/**
 * Brings a site's store from an earlier format to the present one, before the site opens it. No other package knows an
 * earlier format. The classes named {@code Old...} are frozen: they must give the very cells that were published.
 */
package org.larkspur.site.migration;
