package org.larkspur.site.store;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Files as the kernels want to see them. */
public final class MappedFiles {
    private MappedFiles() {}

    /**
     * The same bytes with the same lifetime, in the class of segment that the kernels use. All slicing shares one call
     * in the JDK, and a second class there would put a test of the class into every inner loop.
     */
    @SuppressWarnings("restricted")
    public static MemorySegment plain(MemorySegment mapped, Arena arena) {
        return MemorySegment.ofAddress(mapped.address())
                .reinterpret(mapped.byteSize(), arena, null)
                .asReadOnly();
    }
}
