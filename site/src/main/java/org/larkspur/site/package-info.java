/** Store, scan, memory, gate and boundary log. */
package org.larkspur.site;
