/** What the dealer and the two sites of a masked product must all do alike. {@code docs/partners.md} has the protocol. */
package org.larkspur.protocol.masked;
