/**
 * This site's part in computations with another site under masks. The module is loaded only if the configuration lists partners,
 * and acts only for a peer that the policy names. {@link org.larkspur.masked.MaskedJoins} runs each
 * {@link org.larkspur.masked.Protocol}: a product's {@link org.larkspur.masked.Exchange}, or a joined sum's
 * {@link org.larkspur.masked.TicketStream} and {@link org.larkspur.masked.JoinedPass}, whose third party is a
 * {@link org.larkspur.masked.DealerService}.
 */
package org.larkspur.masked;
