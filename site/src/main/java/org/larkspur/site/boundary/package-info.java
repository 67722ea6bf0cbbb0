/** The record of all that has left the site: a hash-chained log in two copies, written before each release. */
package org.larkspur.site.boundary;
