/** Recognizes the gradient and the loss of a logistic model, and words the questions that a proven loop asks of the sites. */
package org.larkspur.planner.loops;
