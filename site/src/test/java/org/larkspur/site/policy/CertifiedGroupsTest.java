package org.larkspur.site.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.policy.GuardedSite.LOANS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Fragment.Groups.Use;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.groups.ColumnGroups;
import org.larkspur.algebra.groups.GroupList;
import org.larkspur.algebra.groups.GroupPiece;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Verdict;

class CertifiedGroupsTest {
    private static final List<String> COLUMNS = List.of("income", "score", "calls", "short", "bad");
    private static final int SCORE = 1;
    private static final int SHORT = 3;
    private static final int BAD = 4;

    private final Random random = new Random(60);
    private final SortedMap<Long, double[]> book = new TreeMap<>();
    private GuardedSite site;

    @TempDir
    Path root;

    @AfterEach
    void close() throws IOException {
        site.close();
    }

    @Test
    void everyBinHasEnoughRowsInEachSegmentAndBatchAndMayBeSummedBy() throws IOException {
        add(6000, 0.3);
        open("");
        add(3000, 0.3);
        site.serveAtOnce(book);
        RowExpr isLong = site.test("short", BinaryOp.LESS, 1);

        for (int column : List.of(SCORE, 2)) {
            RowExpr value = site.column(COLUMNS.get(column));
            ColumnGroups groups = groupsOf(value, RowExpr.ONE, Use.SUMS, isLong);

            assertThat(groups.pieces()).hasSizeGreaterThan(column == SCORE ? 6 : 2);
            assertThat(book.values()).allMatch(row -> groupOf(row[column], groups) >= 0);
            for (long first : List.of(0L, 6000L)) {
                assertThat(book.tailMap(first).values().stream()
                                .collect(Collectors.groupingBy(
                                        row -> row[SHORT] + " " + groupOf(row[column], groups), Collectors.counting()))
                                .values())
                        .allMatch(rows -> rows >= 50);
            }
            assertThat(site.sum(binsOf(value, groups).zip(BinaryOp.MULTIPLY, site.column("income")), isLong))
                    .isInstanceOf(Cleared.class);
        }
    }

    @Test
    void aCommonValueIsABinAndARareOneIsNamedByNone() throws IOException {
        add(4000, 0.3);
        book.headMap(300L).values().forEach(row -> row[SCORE] = -7.25);
        book.subMap(300L, 340L).values().forEach(row -> row[SCORE] = 1234.56);
        open("");

        List<GroupPiece> pieces =
                groupsOf(site.column("score"), RowExpr.ONE, Use.COUNTS).pieces();

        assertThat(pieces.getFirst()).isEqualTo(GroupPiece.value(0, -7.25));
        assertThat(pieces.toString()).doesNotContain("1234");
    }

    @Test
    void theFillOfAFewGapsOutlastsCohortsAndAppends() throws IOException {
        add(4000, 0.3);
        book.get(5L)[SCORE] = Double.NaN;
        open("");
        ColumnGroups first = groupsOf(site.column("score"), RowExpr.ONE, Use.FACTS);
        add(8000, 0.3);
        book.tailMap(4000L).values().forEach(row -> row[SCORE] += 400);
        site.serveAtOnce(book);

        assertThat(first.gaps()).isEqualTo(ColumnGroups.Gaps.FEW);
        assertThat(first.fill()).isEqualTo(700);
        assertThat(groupsOf(site.column("score"), RowExpr.ONE, Use.FACTS, site.test("short", BinaryOp.LESS, 1)))
                .isEqualTo(first);
    }

    @Test
    void gapsThatAreNearlyAnEarlierColumnsCountAsFew() throws IOException {
        add(4000, 0.3);
        book.headMap(600L).values().forEach(row -> row[0] = Double.NaN);
        book.headMap(601L).values().forEach(row -> row[SCORE] = Double.NaN);
        open("");

        assertThat(groupsOf(site.column("income"), RowExpr.ONE, Use.FACTS).gaps())
                .isEqualTo(ColumnGroups.Gaps.MANY);
        assertThat(groupsOf(site.column("score"), RowExpr.ONE, Use.FACTS))
                .isEqualTo(new ColumnGroups(List.of(), ColumnGroups.Gaps.FEW, 700, true));
    }

    @Test
    void itTellsBeforehandWhichColumnsACohortMaySum() throws IOException {
        add(4000, 0.3);
        book.forEach((key, row) -> row[SCORE] = row[SHORT] == 0 && key != 1 ? row[0] : row[SCORE]);
        open("");
        RowExpr isLong = site.test("short", BinaryOp.LESS, 1);

        assertThat(groupsOf(site.column("score"), RowExpr.ONE, Use.FACTS).summable())
                .isTrue();
        assertThat(groupsOf(site.column("income"), RowExpr.ONE, Use.FACTS, isLong)
                        .summable())
                .isTrue();
        assertThat(groupsOf(site.column("score"), RowExpr.ONE, Use.FACTS, isLong)
                        .summable())
                .isFalse();
        assertThat(site.sum(site.column("score"), isLong).answer()).isEqualTo(Refusal.NEAR_COPY);
    }

    @Test
    void anUndeclaredFlagHasNoneOrEnoughInEachBin() throws IOException {
        add(8000, 0.04);
        open("");

        ColumnGroups groups = groupsOf(site.column("score"), site.column("bad"), Use.COUNTS);

        assertThat(defaultsIn(groups, _ -> true)).hasSizeGreaterThan(1);
        assertThat(DoubleStream.of(defaultsIn(groups, _ -> true))).allMatch(rows -> rows == 0 || rows >= 50);
        assertThat(site.sum(defaultsBy(groups))).isInstanceOf(Cleared.class);
    }

    @Test
    void aDeclaredOutcomeIsCountedInTheCertifiedBinsAlone() throws IOException {
        add(8000, 0.04);
        open("\"bad\"");
        RowExpr isLong = site.test("short", BinaryOp.LESS, 1);
        ColumnGroups groups = groupsOf(site.column("score"), site.column("bad"), Use.COUNTS, isLong);
        double[] defaults = defaultsIn(groups, row -> row[SHORT] == 0);

        assertThat(defaults).hasSize(8);
        assertThat(DoubleStream.of(defaults)).anyMatch(rows -> rows > 0 && rows < 50);
        assertThat(((Cells) site.sum(defaultsBy(groups), isLong).answer())
                        .values()
                        .values())
                .isEqualTo(defaults);
        assertThat(site.scanned).isEmpty();

        RowExpr bad = site.column("bad");
        RowExpr lowest = binsOf(site.column("score"), groups).select(0).zip(BinaryOp.AND, bad);
        double inside = groups.pieces().getFirst().high() - 3;
        assertThat(List.of(
                        lowest.zip(BinaryOp.MULTIPLY, site.column("income")),
                        lowest.zip(BinaryOp.AND, site.test("calls", BinaryOp.LESS_OR_EQUAL, 0)),
                        lowest.zip(BinaryOp.AND, site.test("score", BinaryOp.NOT_EQUAL, inside)),
                        site.test("score", BinaryOp.LESS_OR_EQUAL, inside).zip(BinaryOp.AND, bad)))
                .map(terms -> site.sum(terms, isLong))
                .hasOnlyElementsOfType(Verdict.Refused.class);
    }

    @Test
    void aDeclaredOutcomesTotalOutlastsASmallAppend() throws IOException {
        add(4000, 0.04);
        open("\"bad\"");
        add(500, 0.04);
        site.serveAtOnce(book);

        assertThat(((Cells) site.sum(site.column("bad")).answer()).values().values())
                .containsExactly(
                        book.values().stream().mapToDouble(row -> row[BAD]).sum());
        site.isOfExchange = true;
        assertThat(site.sum(site.column("bad")).answer()).isEqualTo(Refusal.FEW_NEW_ROWS);
    }

    @Test
    void theGroupsOutlastARestartAndAreMadeAgainIfDamaged() throws IOException {
        add(4000, 0.3);
        book.headMap(100L).values().forEach(row -> row[SCORE] = Double.NaN);
        open("");
        ColumnGroups groups = groupsOf(site.column("score"), RowExpr.ONE, Use.COUNTS);
        Path file = certifiedFiles().getFirst();
        FileTime longAgo = FileTime.fromMillis(0);
        byte[] whole = Files.readAllBytes(Files.setLastModifiedTime(file, longAgo));

        site.forgetAllButTheDisk();
        assertThat(groupsOf(site.column("score"), RowExpr.ONE, Use.COUNTS)).isEqualTo(groups);
        assertThat(Files.getLastModifiedTime(file)).isEqualTo(longAgo);

        byte[] damaged = whole.clone();
        damaged[damaged.length / 2] ^= 1;
        Files.write(file, damaged);
        site.forgetAllButTheDisk();
        assertThat(groupsOf(site.column("score"), RowExpr.ONE, Use.COUNTS)).isEqualTo(groups);
        assertThat(file).hasBinaryContent(whole);

        add(500, 0.3);
        site.serveAtOnce(book);
        assertThat(certifiedFiles()).isEmpty();
    }

    private List<Path> certifiedFiles() throws IOException {
        try (Stream<Path> files = Files.list(site.certified())) {
            return files.toList();
        }
    }

    private ColumnGroups groupsOf(RowExpr value, RowExpr counted, Use use, RowExpr... filters) {
        Fragment.Groups asked = new Fragment.Groups(new Cohort(LOANS, List.of(filters)), value, counted, use, 0);
        return GroupList.of(asked, ((Cells) site.ask(asked).answer()).values())
                .byColumn()
                .getFirst();
    }

    private static int groupOf(double value, ColumnGroups groups) {
        return groups.pieces().stream()
                .filter(piece -> value > piece.floor() && value <= piece.high())
                .mapToInt(GroupPiece::group)
                .findFirst()
                .orElse(-1);
    }

    private static RowExpr binsOf(RowExpr value, ColumnGroups groups) {
        Function<ToDoubleFunction<GroupPiece>, RowExpr> ends = end -> RowExpr.constant(
                Matrix.row(groups.pieces().stream().mapToDouble(end).toArray()));
        return value.zip(BinaryOp.GREATER, ends.apply(GroupPiece::floor))
                .zip(BinaryOp.AND, value.zip(BinaryOp.LESS_OR_EQUAL, ends.apply(GroupPiece::high)));
    }

    private RowExpr defaultsBy(ColumnGroups groups) {
        return binsOf(site.column("score"), groups).zip(BinaryOp.AND, site.column("bad"));
    }

    private double[] defaultsIn(ColumnGroups groups, Predicate<double[]> cohort) {
        double[] defaults = new double[groups.pieces().size()];
        book.values().stream().filter(cohort).forEach(row -> defaults[groupOf(row[SCORE], groups)] += row[BAD]);
        return defaults;
    }

    private void add(int rows, double risk) {
        LongStream.range(book.size(), book.size() + rows)
                .forEach(key -> book.put(key, new double[] {
                    random.nextInt(20_000, 90_000),
                    Math.rint(random.nextGaussian(690, 50)),
                    Math.floor(random.nextExponential()),
                    key % 3 == 0 ? 1 : 0,
                    random.nextDouble() < risk ? 1 : 0
                }));
    }

    private void open(String outcomes) throws IOException {
        site = new GuardedSite(root, 50, "\"short\": [1]", outcomes, COLUMNS, book);
    }
}
