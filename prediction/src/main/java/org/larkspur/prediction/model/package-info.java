/** Recognizes the aggregates of a loop that depend on its coefficients only through one linear score in each row. */
package org.larkspur.prediction.model;
