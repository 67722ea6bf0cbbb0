/** Arithmetic on whole matrices at the centre. Everything here runs on the calling thread alone. */
package org.larkspur.kernels.dense;
