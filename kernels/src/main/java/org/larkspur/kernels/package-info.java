/** Block arithmetic and careful sums. */
package org.larkspur.kernels;
