/**
 * The only way out of a site. {@link org.larkspur.gate.Rules} says what may leave, the evidence classes count
 * what the rules ask about, and {@link org.larkspur.gate.ReleaseGate} puts the two together. A refusal always
 * rests on exact counts, and a clearance on exact counts or a sound bound.
 */
package org.larkspur.gate;
