/**
 * Range arithmetic for the accuracy check. Beside each cell goes the range of doubles that another correct engine may
 * hold there, and its kink: the part of that range which came through a jump, a pole, an edge of a domain or a clamp. The
 * coordinator and the sites use the same rules.
 */
package org.larkspur.kernels.ranges;
