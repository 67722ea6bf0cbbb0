/**
 * Counts how a column's values are spread, in two ordinary passes: {@link org.larkspur.site.survey.ValueSample} chooses the cells,
 * and {@link org.larkspur.site.survey.GroupSurvey} counts the rows in them. The policy certifies groups from those counts.
 */
package org.larkspur.site.survey;
