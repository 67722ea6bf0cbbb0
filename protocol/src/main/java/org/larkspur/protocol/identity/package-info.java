/** Who a node is: the name and role in its certificate, signed by the consortium's one authority. */
package org.larkspur.protocol.identity;
