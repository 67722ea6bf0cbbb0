package org.larkspur.coordinator.driver;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.ReplySource;
import org.larkspur.accuracy.Round;
import org.larkspur.accuracy.Total;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.planner.Question;

/**
 * Sends the vectors that one round multiplies with the same kept X'X as the columns of one factor. A site then walks its table, and
 * has the gate look at its rows, once for all of a solver's runs.
 */
final class StackedProducts implements ReplySource {
    /** A site multiplies its X'X with no more. */
    private static final int MOST_COLUMNS = 16;

    private final ReplySource sites;

    /** Set once a stack has been refused, since each further one would cost a second round trip too. */
    private boolean asksApart;

    StackedProducts(ReplySource sites) {
        this.sites = sites;
    }

    @Override
    public List<Combined> answer(Round round) throws InterruptedException {
        List<List<Round.Request>> stacks = stacksOf(round.requests());
        if (asksApart || stacks.stream().allMatch(stack -> stack.size() == 1)) {
            return sites.answer(round);
        }
        List<Combined> replies = sites.answer(
                new Round(stacks.stream().map(StackedProducts::asOne).toList(), round.answered(), round.liveRows()));
        Map<Lineage, Combined> apart = new HashMap<>();
        for (int at = 0; at < stacks.size(); at++) {
            List<Round.Request> stack = stacks.get(at);
            if (stack.size() == 1) {
                apart.put(stack.getFirst().question().lineage(), replies.get(at));
            } else if (replies.get(at) instanceof Combined.Summed all) {
                IntStream.range(0, stack.size())
                        .forEach(col -> apart.put(stack.get(col).question().lineage(), column(all, col)));
            } else {
                asksApart = true;
                return sites.answer(round);
            }
        }
        return round.requests().stream()
                .map(request -> apart.get(request.question().lineage()))
                .toList();
    }

    /** Each question once. Any other than a product with one vector is a stack by itself. */
    private static List<List<Round.Request>> stacksOf(List<Round.Request> requests) {
        Map<Lineage, Round.Request> distinct = new LinkedHashMap<>();
        requests.forEach(request -> distinct.putIfAbsent(request.question().lineage(), request));
        List<List<Round.Request>> stacks = new ArrayList<>();
        Map<Object, List<Round.Request>> open = new HashMap<>();
        distinct.forEach((lineage, request) -> {
            Object table = request.question().fragment() instanceof Fragment.KeptGramProduct product
                            && product.factor().cols() == 1
                            && request.question().checks().isEmpty()
                    ? List.of(product.cohort(), product.operands())
                    : lineage;
            if (!open.containsKey(table) || open.get(table).size() == MOST_COLUMNS) {
                stacks.add(new ArrayList<>());
                open.put(table, stacks.getLast());
            }
            open.get(table).add(request);
        });
        return stacks;
    }

    private static Round.Request asOne(List<Round.Request> stack) {
        Round.Request first = stack.getFirst();
        if (stack.size() == 1) {
            return first;
        }
        List<Fragment.KeptGramProduct> products = stack.stream()
                .map(request -> (Fragment.KeptGramProduct) request.question().fragment())
                .toList();
        Fragment.KeptGramProduct one = products.getFirst();
        Matrix factor = Cellwise.tabulate(
                one.factor().rows(),
                products.size(),
                (row, col) -> products.get(col).factor().get(row, 0));
        Fragment all = new Fragment.KeptGramProduct(one.cohort(), one.left(), one.right(), one.weight(), factor);
        return new Round.Request(
                new Question(all, first.question().sites(), first.question().origin()), first.asker());
    }

    private static Combined column(Combined.Summed all, int col) {
        Total total = all.total();
        int cols = total.sum().cols();
        Matrix sums = column(total.sum().values(), col, cols);
        Matrix sizes = column(total.magnitudes(), col, cols);
        return new Combined.Summed(
                new Total(
                        sums,
                        sizes.values(),
                        total.balances()
                                .map(cells -> column(cells.values(), col, cols))
                                .filter(cells -> !cells.isZero())),
                all.magnitudesIfRepeated()
                        .map(cells -> column(cells.values(), col, cols))
                        .filter(cells -> !cells.equals(sizes))
                        .map(Matrix::transpose));
    }

    private static Matrix column(double[] cells, int col, int cols) {
        return Cellwise.tabulate(cells.length / cols, 1, (row, _) -> cells[row * cols + col]);
    }
}
