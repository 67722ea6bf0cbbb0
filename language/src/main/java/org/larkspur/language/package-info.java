/** DML text to operator DAG. */
package org.larkspur.language;
