/** What the tests of several modules share. No node loads it. */
package org.larkspur.testing;
