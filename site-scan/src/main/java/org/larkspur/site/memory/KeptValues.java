package org.larkspur.site.memory;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.rows.RowOp;

/** The values of one attempt. A step writes drafts, which later steps can recall only once the gate has cleared them. */
public final class KeptValues {
    private static final int MOST_VALUES = 256;

    private final RowMemory memory;
    private final Map<KeptName, KeptValue> held = new HashMap<>();
    private final Set<RowOp.RandomFold> folds = ConcurrentHashMap.newKeySet();
    private final List<KeptValue> unnamed = new ArrayList<>();
    private final List<Runnable> cleanUps = new ArrayList<>();
    private long recipeBytes;
    private Runnable forgetRecipes = () -> {};
    private long steps;
    private volatile boolean closed;
    private volatile Object leader = new Object();

    /** What the attempt holds once so many steps have ended. */
    public record Inventory(long steps, Set<Lineage> values) {}

    public KeptValues(RowMemory memory) {
        this.memory = memory;
    }

    public synchronized Optional<KeptValue> find(KeptName name) {
        return Optional.ofNullable(held.get(name)).filter(value -> !value.freed());
    }

    /** The random folds on which any of its values, past or present, may depend. */
    public Set<RowOp.RandomFold> folds() {
        return folds;
    }

    /** A value for the site's own use, which no step can recall. It lasts until it is freed, or the attempt ends. */
    public synchronized Optional<KeptValue> newUnnamed(int pages) {
        Optional<KeptValue> value = closed ? Optional.empty() : memory.newValue(pages);
        unnamed.removeIf(KeptValue::freed);
        value.ifPresent(unnamed::add);
        return value;
    }

    /** Runs it when the attempt ends, or now if it has. */
    public synchronized void whenClosed(Runnable cleanUp) {
        if (closed) {
            cleanUp.run();
        } else {
            cleanUps.add(cleanUp);
        }
    }

    /**
     * Pays for the values' recipes, in place of those that it paid for before.
     *
     * @param forget drops them: now if there is no room, or else when the values are freed
     */
    public synchronized void holdRecipes(long bytes, Runnable forget) {
        memory.budget().giveBack(recipeBytes);
        boolean fits = !closed && memory.tryTakeRecipes(bytes);
        recipeBytes = fits ? bytes : 0;
        forgetRecipes = forget;
        if (!fits) {
            forget.run();
        }
    }

    public Drafts newDrafts() {
        return new Drafts();
    }

    /** Drafts that take no value. */
    public Drafts noDrafts() {
        Drafts none = new Drafts();
        none.settled = true;
        return none;
    }

    public synchronized Inventory inventory() {
        return new Inventory(steps, held.keySet().stream().map(KeptName::value).collect(Collectors.toSet()));
    }

    /** For a worker, whose gateway decides what may be recalled: frees what the gateway no longer holds. */
    public synchronized void follow(Inventory gateway) {
        if (gateway.steps() > steps) {
            steps = gateway.steps();
            keep(Map.of(), Set.of(), gateway.values()::contains);
        }
    }

    public boolean closed() {
        return closed;
    }

    /** Cancels the steps under way. What is held stays. */
    public void supersedeSteps() {
        leader = new Object();
    }

    /** Frees every value, and any that a step still under way goes on to write. */
    public synchronized void close() {
        closed = true;
        held.values().forEach(KeptValue::free);
        held.clear();
        unnamed.forEach(KeptValue::free);
        holdRecipes(0, forgetRecipes);
        cleanUps.forEach(Runnable::run);
        cleanUps.clear();
    }

    private synchronized void settle(Map<KeptName, KeptValue> drafts, Set<KeptName> cleared, Set<Lineage> retained) {
        steps++;
        keep(drafts, cleared, retained::contains);
    }

    private synchronized void keep(
            Map<KeptName, KeptValue> drafts, Set<KeptName> cleared, Predicate<Lineage> retained) {
        held.entrySet().removeIf(entry -> {
            if (!retained.test(entry.getKey().value())) {
                entry.getValue().free();
            }
            return entry.getValue().freed();
        });
        drafts.forEach((name, draft) -> {
            boolean wanted = !closed && cleared.contains(name) && retained.test(name.value());
            if (!wanted || held.size() >= MOST_VALUES || held.putIfAbsent(name, draft) != null) {
                draft.free();
            }
        });
    }

    /** What one step writes. */
    public final class Drafts {
        private final Map<KeptName, KeptValue> written = new HashMap<>();
        private final Set<KeptName> givenUp = new HashSet<>();
        private final Object askedBy = leader;
        private volatile boolean settled;
        private volatile boolean abandoned;

        private Drafts() {}

        /** Where to write a value, unless it is held or being written already, or there is no room for it. */
        public synchronized Optional<KeptValue> start(KeptName name, int blocks) {
            if (!settled && givenUp.remove(name)) {
                return Optional.of(written.get(name));
            }
            if (settled
                    || written.containsKey(name)
                    || written.size() >= MOST_VALUES
                    || find(name).isPresent()) {
                return Optional.empty();
            }
            Optional<KeptValue> draft = memory.newValue(blocks);
            draft.ifPresent(value -> written.put(name, value));
            return draft;
        }

        /** The program that started the value will not run, so the next to ask writes it. */
        public synchronized void giveUp(KeptName name) {
            if (written.containsKey(name)) {
                givenUp.add(name);
            }
        }

        /** Ends the step: cleared drafts become visible, and all that is not retained is freed. */
        public synchronized void settle(Set<KeptName> cleared, Set<Lineage> retained) {
            settled = true;
            if (superseded()) {
                // It will be asked again, and recall what it would now have let go of.
                keep(written, Set.of(), _ -> true);
            } else {
                KeptValues.this.settle(written, cleared, retained);
            }
        }

        public boolean superseded() {
            return askedBy != leader;
        }

        /** Nobody waits for the step any more, though its attempt goes on. */
        public void abandon() {
            abandoned = true;
        }

        public boolean abandoned() {
            return abandoned;
        }

        /** Ends a pass on a worker: the drafts are held if it was whole, until {@link #follow} says otherwise. */
        public synchronized void handOver(boolean whole) {
            settled = true;
            keep(written, whole ? written.keySet() : Set.of(), _ -> true);
        }
    }
}
