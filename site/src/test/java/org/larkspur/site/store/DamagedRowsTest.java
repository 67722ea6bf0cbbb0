package org.larkspur.site.store;

/** The same for cells that do not compress, and are stored by rows. */
class DamagedRowsTest extends DamagedBlockTest {
    @Override
    boolean byRows() {
        return true;
    }
}
