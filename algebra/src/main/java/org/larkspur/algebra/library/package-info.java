/**
 * The library: fixed scripts that declare the types of their arguments. The interpreter binds an argument and a site
 * judges it from the same reading, which is here.
 */
package org.larkspur.algebra.library;
