import java.io.RandomAccessFile;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.nio.channels.FileChannel;
import org.apache.sysds.common.Types.FileFormat;
import org.apache.sysds.common.Types.ValueType;
import org.apache.sysds.runtime.matrix.data.MatrixBlock;
import org.apache.sysds.runtime.meta.MatrixCharacteristics;
import org.apache.sysds.runtime.util.DataConverter;
import org.apache.sysds.runtime.util.HDFSTool;

/** Rewrites files of row-major doubles in SystemDS's own format. The arguments are: source, columns, target, ... */
public final class ToBinary {
    private static final int BLOCK = 1000;

    public static void main(String[] args) throws Exception {
        for (int at = 0; at < args.length; at += 3) {
            MatrixBlock matrix = read(args[at], Integer.parseInt(args[at + 1]));
            var layout =
                    new MatrixCharacteristics(matrix.getNumRows(), matrix.getNumColumns(), BLOCK, matrix.getNonZeros());
            DataConverter.writeMatrixToHDFS(matrix, args[at + 2], FileFormat.BINARY, layout);
            HDFSTool.writeMetaDataFile(args[at + 2] + ".mtd", ValueType.FP64, layout, FileFormat.BINARY);
        }
        System.exit(0);
    }

    private static MatrixBlock read(String source, int columns) throws Exception {
        try (FileChannel file = new RandomAccessFile(source, "r").getChannel()) {
            DoubleBuffer doubles = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size())
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .asDoubleBuffer();
            double[] cells = new double[doubles.remaining()];
            doubles.get(cells);
            MatrixBlock matrix = new MatrixBlock(cells.length / columns, columns, cells);
            matrix.recomputeNonZeros();
            return matrix;
        }
    }
}
