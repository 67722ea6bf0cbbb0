package org.larkspur.spark.wire;

import com.esotericsoftware.kryo.kryo5.Kryo;
import com.esotericsoftware.kryo.kryo5.Serializer;
import com.esotericsoftware.kryo.kryo5.io.Input;
import com.esotericsoftware.kryo.kryo5.io.Output;
import com.esotericsoftware.kryo.kryo5.objenesis.strategy.StdInstantiatorStrategy;
import com.esotericsoftware.kryo.kryo5.serializers.DefaultSerializers;
import com.esotericsoftware.kryo.kryo5.util.Pool;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import net.jpountz.lz4.LZ4CompressorWithLength;
import net.jpountz.lz4.LZ4DecompressorWithLength;
import net.jpountz.lz4.LZ4Factory;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.store.Table;

/**
 * Copies objects field by field, so that the scan's classes need no wire format of their own. Both ends run the same
 * build, and only a holder of the site's secret can send one.
 */
public final class ObjectCodec {
    private static final int FIRST_BYTES = 1 << 14;
    private static final int IDLE_CODECS = 16;
    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    private static final Pool<Kryo> CODECS = new Pool<>(true, false, IDLE_CODECS) {
        @Override
        protected Kryo create() {
            Kryo kryo = new Kryo();
            kryo.setRegistrationRequired(false);
            kryo.setReferences(true);
            kryo.setInstantiatorStrategy(new StdInstantiatorStrategy());
            kryo.addDefaultSerializer(RowExpr.class, new RecipeSerializer());
            kryo.addDefaultSerializer(AtomicBoolean.class, new DefaultSerializers.AtomicBooleanSerializer());
            kryo.addDefaultSerializer(Table.class, new TableByName());
            return kryo;
        }
    };

    private ObjectCodec() {}

    public static byte[] pack(Object value) {
        Kryo kryo = CODECS.obtain();
        Output bytes = new ExactOutput();
        kryo.writeClassAndObject(bytes, value);
        CODECS.free(kryo);
        return bytes.toBytes();
    }

    public static <T> T unpack(byte[] payload, Class<T> type) {
        return unpack(payload, type, Map.of());
    }

    /** @param tables stand in for the sender's tables of the same names */
    @SuppressWarnings("unchecked")
    public static <T> T unpack(byte[] payload, Class<T> type, Map<DatasetName, Table> tables) {
        Kryo kryo = CODECS.obtain();
        kryo.getGraphContext().put(TableByName.class, tables);
        Object value = kryo.readClassAndObject(new Input(payload));
        CODECS.free(kryo);
        return type.cast(value);
    }

    /** For a batch or a report, whose consumers repeat much of each other. */
    public static byte[] packTight(Object value) {
        return new LZ4CompressorWithLength(LZ4.fastCompressor()).compress(pack(value));
    }

    public static <T> T unpackTight(byte[] payload, Class<T> type) {
        return unpack(new LZ4DecompressorWithLength(LZ4.safeDecompressor()).decompress(payload), type);
    }

    /** Kryo writes all NaNs alike. A recipe is named by its constants' bits, and must have one name at both ends. */
    private static final class ExactOutput extends Output {
        ExactOutput() {
            super(FIRST_BYTES, -1);
        }

        @Override
        public void writeDouble(double value) {
            writeLong(Double.doubleToRawLongBits(value));
        }

        @Override
        public void writeDoubles(double[] values, int offset, int count) {
            for (int at = offset; at < offset + count; at++) {
                writeDouble(values[at]);
            }
        }
    }

    private static final class TableByName extends Serializer<Table> {
        @Override
        public void write(Kryo kryo, Output out, Table table) {
            out.writeString(table.holding().dataset().name());
        }

        @Override
        @SuppressWarnings("unchecked")
        public Table read(Kryo kryo, Input in, Class<? extends Table> type) {
            Map<DatasetName, Table> tables =
                    (Map<DatasetName, Table>) kryo.getGraphContext().get(TableByName.class);
            return Objects.requireNonNull(tables.get(new DatasetName(in.readString())), "a table that is not here");
        }
    }
}
