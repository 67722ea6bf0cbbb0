/**
 * This site's part in masked products with another site. The module is loaded only if the configuration lists partners,
 * and acts only for a peer that the policy names. {@link org.larkspur.masked.Exchange} is the protocol, step by step.
 */
package org.larkspur.masked;
