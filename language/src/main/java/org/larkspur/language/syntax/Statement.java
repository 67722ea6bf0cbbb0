package org.larkspur.language.syntax;

import java.util.List;
import java.util.Optional;

/** A statement. {@code +=} and left indexing are assignments of the whole variable. */
public sealed interface Statement {
    /** @param targets none for a call whose results are dropped */
    record Assignment(List<String> targets, Expr value) implements Statement {}

    record If(Expr condition, List<Statement> then, List<Statement> otherwise) implements Statement {}

    record While(Expr condition, List<Statement> body) implements Statement {}

    /** @param parallel whether it is a {@code parfor}, whose iterations the script declares independent */
    record For(String variable, Expr from, Expr to, Optional<Expr> step, boolean parallel, List<Statement> body)
            implements Statement {}
}
