package org.larkspur.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.linear.GramTable;
import org.larkspur.planner.linear.TableKey;

/** The tables of moments that one run has at hand. Those used longest ago make room for new ones. */
final class TableCache {
    private static final long MOST_CELLS = 1 << 20;
    private static final int CELLS_OF_AN_ENTRY = 1024;

    /** An empty value stands for a table that the sites refused, so that it is not asked for again. */
    private final Lru<TableKey, Shelved> tables =
            new Lru<>(MOST_CELLS, held -> held.coverage.cells() + CELLS_OF_AN_ENTRY);

    private record Shelved(Coverage coverage, Optional<GramTable> table, Optional<LarkspurException> refusal) {}

    /** @param toBuild says which table to ask for where the shelf has none that meets a need */
    Order order(List<Coverage> needs, UnaryOperator<Coverage> toBuild) {
        Order order = new Order();
        for (Coverage need : needs) {
            Shelved found = find(need)
                    .or(() -> need.key().isMargin() ? find(need.square()) : Optional.empty())
                    .orElse(null);
            order.found.add(found);
            if (found == null) {
                order.missing.add(toBuild.apply(need));
            }
        }
        return order;
    }

    boolean has(Coverage need) {
        return find(need).isPresent();
    }

    private Optional<Shelved> find(Coverage need) {
        return tables.find(need.key()).filter(shelved -> shelved.coverage.covers(need));
    }

    private Shelved shelve(Coverage coverage, Reply reply) {
        Shelved shelved = new Shelved(
                coverage,
                reply instanceof Reply.Table(MomentTable moments)
                        ? Optional.of(new GramTable(coverage, moments))
                        : Optional.empty(),
                reply instanceof Reply.Refused(LarkspurException reason) ? Optional.of(reason) : Optional.empty());
        return tables.keep(coverage.key(), shelved);
    }

    /** The tables for one aggregate: those that were at hand, and those that the sites must be asked for. */
    final class Order {
        private final List<Shelved> found = new ArrayList<>();
        private final List<Coverage> missing = new ArrayList<>();

        List<Coverage> missing() {
            return missing;
        }

        /** All of them in order, given a reply for each that was missing, or nothing if one was refused. */
        Optional<List<GramTable>> fill(List<Reply> replies) {
            int next = 0;
            for (int i = 0; i < found.size(); i++) {
                if (found.get(i) == null) {
                    found.set(i, shelve(missing.get(next), replies.get(next)));
                    next++;
                }
            }
            List<GramTable> all = tables();
            return all.size() == found.size() ? Optional.of(all) : Optional.empty();
        }

        /** Those that were not refused, once the order is filled. */
        List<GramTable> tables() {
            List<GramTable> all = new ArrayList<>();
            found.forEach(shelved -> shelved.table.ifPresent(all::add));
            return all;
        }

        Optional<LarkspurException> refusal() {
            return found.stream().flatMap(shelved -> shelved.refusal.stream()).findFirst();
        }
    }
}
