/** Lossless encodings for a chunk, which is one column of one block of rows, and the kernels that turn chunks back into rows. */
package org.larkspur.kernels.columns;
