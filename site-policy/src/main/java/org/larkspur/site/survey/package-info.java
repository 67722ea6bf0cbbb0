/**
 * Scan consumers that count what the policy certifies. {@link org.larkspur.site.survey.ValueSample} chooses the cells of a column,
 * {@link org.larkspur.site.survey.GroupSurvey} counts the rows in them, and {@link org.larkspur.site.survey.PairSurvey} those that two
 * columns share.
 */
package org.larkspur.site.survey;
