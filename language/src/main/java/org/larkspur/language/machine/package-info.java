/**
 * {@link org.larkspur.language.machine.Script} is the way in. The machine's state is explicit and its values are immutable, so it can stop at any
 * instruction, be copied, and be taken back to a copy.
 */
package org.larkspur.language.machine;
