/** What all commands share: how they print, fail and find their files. The command itself starts in {@code main}. */
package org.larkspur.cli;
