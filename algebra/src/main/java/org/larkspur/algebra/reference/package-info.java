/** What row operators and fragments mean, in the plainest code. Faster evaluators are tested against it. */
package org.larkspur.algebra.reference;
