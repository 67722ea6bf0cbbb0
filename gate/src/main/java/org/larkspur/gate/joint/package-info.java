/**
 * Rules 3 to 5 for a masked product, whose terms neither of its two sites can see. Only a site that opts in to masked
 * exchange runs any of it. {@link org.larkspur.gate.joint.JointGate} is the entry.
 */
package org.larkspur.gate.joint;
