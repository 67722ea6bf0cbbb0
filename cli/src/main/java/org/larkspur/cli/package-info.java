/** The larkspur command and the local cluster. */
package org.larkspur.cli;
