package org.larkspur.protocol.codec;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.util.Optional;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.protocol.Wire;

/** Tables of moments on the wire, where they are known by a digest of their bytes. */
public final class MomentTables {
    private MomentTables() {}

    public static Wire.MomentTable encode(MomentTable table) {
        Wire.MomentTable.Builder wire = Wire.MomentTable.newBuilder()
                .setLeftPivot(Matrices.aggregate(table.leftPivot()))
                .setRightPivot(Matrices.aggregate(table.rightPivot()))
                .setCells(Matrices.aggregate(table.cells()));
        table.sizes().map(Matrices::aggregate).ifPresent(wire::setSizes);
        return wire.build();
    }

    public static MomentTable decode(ByteString bytes) {
        Wire.MomentTable table = Messages.parse(Wire.MomentTable.getDefaultInstance(), bytes);
        return new MomentTable(
                Matrices.decode(table.getLeftPivot()),
                Matrices.decode(table.getRightPivot()),
                Matrices.decode(table.getCells()),
                table.hasSizes() ? Optional.of(Matrices.decode(table.getSizes())) : Optional.empty());
    }

    public static ByteString digest(ByteString encoded) {
        MessageDigest sha = Sha256.begin();
        sha.update(encoded.asReadOnlyByteBuffer());
        return ByteString.copyFrom(sha.digest());
    }
}
