package org.larkspur.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.protocol.Wire;

class HostileWorkTest {
    private static final Wire.Node SOURCE = Nodes.encode(Steps.X.op()).build();

    /** Any other exception, or an error, fails the test. */
    @Test
    void mangledStepsAreEitherWellFormedOrMalformed() {
        Steps link = new Steps();
        WorkEncoder encoder = new WorkEncoder();
        List<byte[]> seeds = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
            link.carry(encoder, Steps.everyKind());
            seeds.add(link.last().toByteArray());
        }
        SplittableRandom random = new SplittableRandom(33);
        int accepted = 0;
        int refused = 0;
        for (int trial = 0; trial < 100_000; trial++) {
            ByteString bytes = mangle(seeds.get(trial % seeds.size()), random);
            try {
                Work work = new WorkDecoder().decode(Messages.parse(Wire.Step.getDefaultInstance(), bytes));
                work.fragments().forEach(Fragment::lineage);
                accepted++;
            } catch (IllegalArgumentException malformed) {
                refused++;
            }
        }
        assertThat(accepted).isGreaterThan(1000);
        assertThat(refused).isGreaterThan(1000);
    }

    @Test
    void aNodeCannotBeItsOwnInput() {
        assertMalformed(
                Wire.Work.newBuilder()
                        .addNodes(Wire.Node.newBuilder().setUnary("EXP").addInputs(0)),
                "before it is listed");
    }

    @Test
    void widthCannotBeDoubledWithoutEnd() {
        Wire.Work.Builder work = Wire.Work.newBuilder().addNodes(SOURCE);
        for (int i = 0; i < 30; i++) {
            work.addNodes(
                    Wire.Node.newBuilder().setConcat(Nodes.NOTHING).addInputs(i).addInputs(i));
        }
        assertMalformed(work, "too wide");
    }

    @Test
    void aMatrixCannotClaimMoreCellsThanItBrings() {
        Wire.Matrix.Builder claim = Wire.Matrix.newBuilder().setRows(1 << 16).setCols(1 << 16);
        assertMalformed(Wire.Work.newBuilder().addNodes(Wire.Node.newBuilder().setConstant(claim)), "not filled");
    }

    @Test
    void millionsOfEmptyNodesAreCountedBeforeTheyAreBuilt() {
        Wire.Work.Builder work =
                Wire.Work.newBuilder().addAllNodes(Collections.nCopies(3_000_000, Wire.Node.getDefaultInstance()));
        assertMalformed(work, "too many fields");
    }

    @Test
    void theDictionaryHasALimit() {
        Wire.Step.Builder step = Wire.Step.newBuilder();
        for (int dictionaryEntry = 0;
                dictionaryEntry <= DictionaryEntry.DICTIONARY_WEIGHT / DictionaryEntry.NODE_WEIGHT;
                dictionaryEntry++) {
            step.addDefinitions(Wire.Definition.newBuilder()
                    .setDictionaryEntry(dictionaryEntry)
                    .setNode(SOURCE));
        }
        assertThatThrownBy(() -> new WorkDecoder().decode(step.build())).hasMessageContaining("more entries");
    }

    private static void assertMalformed(Wire.Work.Builder work, String fault) {
        Wire.Step step =
                Wire.Step.newBuilder().setWork(work.build().toByteString()).build();
        assertThatThrownBy(() -> new WorkDecoder().decode(step))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(fault);
    }

    private static ByteString mangle(byte[] seed, SplittableRandom random) {
        byte[] bytes = seed.clone();
        for (int change = random.nextInt(1, 4); change > 0; change--) {
            int at = random.nextInt(bytes.length);
            switch (random.nextInt(4)) {
                case 0 -> bytes[at] = (byte) random.nextInt(256);
                case 1 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
                case 2 -> bytes[at] += (byte) random.nextInt(-2, 3);
                default -> {
                    int from = random.nextInt(bytes.length);
                    System.arraycopy(
                            seed, from, bytes, at, Math.min(random.nextInt(16), bytes.length - Math.max(from, at)));
                }
            }
        }
        return ByteString.copyFrom(bytes);
    }
}
