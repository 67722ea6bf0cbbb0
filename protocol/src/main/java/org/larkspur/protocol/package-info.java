/** Messages and identities between nodes. */
package org.larkspur.protocol;
