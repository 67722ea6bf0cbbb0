/** Cross products of many columns with many columns, built from panels of rows, and the evidence about their terms. */
package org.larkspur.kernels.gram;
