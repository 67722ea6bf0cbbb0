/** The analyst's side of the HTTP API, for the commands that need it. */
package org.larkspur.cli.client;
