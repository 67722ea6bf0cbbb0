/** Reading an owner's Parquet and CSV files as rows in key order, however large they are. */
package org.larkspur.site.source;
