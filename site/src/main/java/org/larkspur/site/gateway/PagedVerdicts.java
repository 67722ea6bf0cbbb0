package org.larkspur.site.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.Matrix;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.ClearedDigest;
import org.larkspur.gate.Verdict;
import org.larkspur.site.memory.KeptValue;
import org.larkspur.site.memory.KeptValues;

/** A step's verdicts, with their numbers in the pages of a kept value. Those are charged to the memory budget, or else spilled. */
final class PagedVerdicts {
    private record Page(int number, int rows, int cols) {}

    /** Either a verdict that has no numbers, or a digest with its pages. */
    private record Entry(Verdict plain, ClearedDigest digest, List<Page> pages) {}

    private final KeptValue value;
    private final List<Entry> entries = new ArrayList<>();

    private PagedVerdicts(KeptValue value) {
        this.value = value;
    }

    /** Empty if there is no room. */
    static Optional<PagedVerdicts> of(List<Verdict> verdicts, KeptValues attempt) {
        int pages = verdicts.stream()
                .mapToInt(verdict -> verdict instanceof Cleared cleared
                        ? ClearedDigest.numbersOf(cleared).size()
                        : 0)
                .sum();
        return attempt.newUnnamed(pages).map(value -> new PagedVerdicts(value).write(verdicts));
    }

    /** Empty if a page is missing. */
    Optional<List<Verdict>> read() {
        List<Verdict> verdicts = new ArrayList<>();
        for (Entry entry : entries) {
            Optional<? extends Verdict> verdict = entry.plain() != null
                    ? Optional.of(entry.plain())
                    : entry.digest()
                            .with(entry.pages().stream()
                                    .flatMap(page -> read(page).stream())
                                    .toList());
            if (verdict.isEmpty()) {
                return Optional.empty();
            }
            verdicts.add(verdict.get());
        }
        return Optional.of(verdicts);
    }

    void free() {
        value.free();
    }

    private PagedVerdicts write(List<Verdict> verdicts) {
        int next = 0;
        for (Verdict verdict : verdicts) {
            if (verdict instanceof Cleared cleared) {
                List<Page> pages = new ArrayList<>();
                for (Matrix numbers : ClearedDigest.numbersOf(cleared)) {
                    value.write(next, numbers.values(), numbers.values().length);
                    pages.add(new Page(next++, numbers.rows(), numbers.cols()));
                }
                entries.add(new Entry(null, new ClearedDigest(cleared), pages));
            } else {
                entries.add(new Entry(verdict, null, List.of()));
            }
        }
        return this;
    }

    private Optional<Matrix> read(Page page) {
        double[] cells = new double[page.rows() * page.cols()];
        return cells.length == 0 || value.read(page.number(), cells)
                ? Optional.of(new Matrix(page.rows(), page.cols(), cells))
                : Optional.empty();
    }
}
