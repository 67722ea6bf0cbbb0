package org.larkspur.site.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.larkspur.site.policy.BinTable.Neighbours;

/** Small tables, against every cut of them. */
class BinTableTest {
    private static final int THRESHOLD = 50;

    @Test
    void binsThatStayTogetherLeaveNoThinCutAndNoOthersDo() {
        Random random = new Random(7);
        int[] tables = new int[2];
        for (int draw = 0; draw < 2000; draw++) {
            int[][] rows = new int[random.nextInt(2, 7)][random.nextInt(2, 7)];
            BinTable table = filled(rows, random);
            BitSet all = new BitSet();
            all.set(0, rows.length);
            List<Neighbours> parted = table.partedAmong(all);

            boolean hasThinCut = false;
            for (int own = 1; own < (1 << rows.length) - 1; own++) {
                int union = own;
                int distance = leastDistance(rows, union);
                hasThinCut |= distance > 0 && distance < THRESHOLD;
                if (distance > 0 && distance < THRESHOLD) {
                    assertThat(parted).anyMatch(pair -> (union >> pair.lower() & 1) != (union >> pair.upper() & 1));
                }
                assertThat(table.links(all) && distance < THRESHOLD).isFalse();
            }
            assertThat(parted.isEmpty()).isEqualTo(!hasThinCut);
            tables[hasThinCut ? 1 : 0]++;
        }
        assertThat(Math.min(tables[0], tables[1])).isGreaterThan(300);
    }

    @Test
    void twoSmallTailsMayShareMostOfTheirRows() {
        for (int shared : List.of(41, 42)) {
            BinTable table = new BinTable(2, 2, THRESHOLD);
            int[] cells = {5000, 55 - shared, 55 - shared, shared};
            for (int cell = 0; cell < cells.length; cell++) {
                for (int row = 0; row < cells[cell]; row++) {
                    table.add(cell / 2, cell % 2);
                }
            }
            assertThat(table.partedAmong(BitSet.valueOf(new long[] {3}))).hasSize(shared - 41);
        }
    }

    /** Each of the first variable's bins has 100 rows or more, so no cut is excused for a small side. */
    private static BinTable filled(int[][] rows, Random random) {
        BinTable table = new BinTable(rows.length, rows[0].length, THRESHOLD);
        double empty = random.nextDouble();
        for (int bin = 0; bin < rows.length; bin++) {
            int main = random.nextInt(rows[bin].length);
            for (int other = 0; other < rows[bin].length; other++) {
                rows[bin][other] = other == main ? 130 : random.nextDouble() < empty ? 0 : random.nextInt(40);
                for (int row = 0; row < rows[bin][other]; row++) {
                    table.add(bin, other);
                }
            }
        }
        return table;
    }

    private static int leastDistance(int[][] rows, int union) {
        int distance = 0;
        for (int other = 0; other < rows[0].length; other++) {
            int[] sides = new int[2];
            for (int bin = 0; bin < rows.length; bin++) {
                sides[union >> bin & 1] += rows[bin][other];
            }
            distance += Math.min(sides[0], sides[1]);
        }
        return distance;
    }
}
