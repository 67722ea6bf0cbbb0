/**
 * This site's part in masked products with another site. Nothing here runs unless the policy names a peer in {@code
 * masked_joins_with}, and no port opens unless the configuration lists this site as a partner. {@link
 * org.larkspur.site.masked.Exchange} is the protocol, step by step.
 */
package org.larkspur.site.masked;
