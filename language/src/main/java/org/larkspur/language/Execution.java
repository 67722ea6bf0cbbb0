package org.larkspur.language;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.rows.RowExpr;

/**
 * One run of a script. It owns no thread and does no I/O: it goes as far as it can, then says which aggregates it is
 * waiting for.
 */
public interface Execution {
    /**
     * Runs until the script ends or cannot usefully go on. Every demand of the previous call must have been settled.
     *
     * @throws LarkspurException if the script fails, or needs an aggregate that was refused
     */
    Progress advance();

    /** The row-length values that the script may use again, as far as their broadcast values are known yet, each with the line that made it. */
    Map<RowExpr, Integer> liveRows();

    /** The lines so far that took a size, an index or a loop's count from the data, each once and in the order met. */
    List<Integer> linesSizedByData();

    /** Makes it take these arms, whatever their conditions say. */
    void follow(Map<Fork.Visit, Boolean> arms);

    /** In a run that carries ranges: the other branches so far whose conditions they left open, in order. */
    List<Fork> forks();

    /** In a run that carries ranges: what its instructions have been given so far. */
    Operands operands();

    /** The last lines that it has printed, but for those on a branch that it has only guessed. */
    default List<String> lastPrinted(int most) {
        return List.of();
    }

    /** Gives its memory back to the job. It is of no use after that. */
    default void release() {}

    /** The script's only loop, if it is of that kind. */
    default Optional<SolverLoop> solverLoop() {
        return Optional.empty();
    }
}
