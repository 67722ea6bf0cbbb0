/** Reading an owner's Parquet files and delimited text as rows in key order, however large they are. */
package org.larkspur.ingest;
