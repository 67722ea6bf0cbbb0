package org.larkspur.site.store;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import org.larkspur.kernels.columns.ChunkDecoder;
import org.larkspur.kernels.columns.RowAssembler;

/** Reads a block that is stored by columns. A chunk is copied and checked when it is first wanted, and decoded for each stretch of rows. */
final class ColumnBlockReader extends StoredBlockReader {
    private final BitSet loaded = new BitSet();

    ColumnBlockReader(BlockCopy block) {
        super(block);
    }

    @Override
    BitSet fill(BitSet columns, int from, int to, MemorySegment rows) {
        block.load(ColumnSets.without(columns, loaded));
        loaded.or(columns);
        Decoding tools = block.buffer.decoding();
        ChunkDecoder decoder = tools.decoder;
        RowAssembler.Source chunks = (col, out) ->
                decoder.decode(block.bytes, block.directory.start(col), block.original.rows(), from, to, out);
        tools.assembler.write(chunks, columns, from, to, rows, cols);
        return columns;
    }
}
