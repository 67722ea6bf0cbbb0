/** Matrices of integers modulo 2^128, in which a uniform mask hides a value perfectly and cancels exactly. */
package org.larkspur.kernels.ring;
