/**
 * The only way out of a site. {@link org.larkspur.gate.Rules} says what may leave, the evidence classes count
 * what the rules ask about, and {@link org.larkspur.gate.ReleaseGate} puts the two together. A refusal always
 * rests on exact counts, and a clearance on exact counts or a sound bound.
 *
 * <p>Two kinds of aggregate do not pass {@code ReleaseGate}, and apply the same rules by way of {@link
 * org.larkspur.gate.TallyRules}. A table of moments is cleared by {@link org.larkspur.gate.AuditedTable}, and a product
 * with a table that stays at the site by {@link org.larkspur.gate.KeptProduct}. The counts of a declared outcome have rules of
 * their own, in {@link org.larkspur.gate.OutcomeRules}.
 */
package org.larkspur.gate;
