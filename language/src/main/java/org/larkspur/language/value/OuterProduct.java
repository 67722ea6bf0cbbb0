package org.larkspur.language.value;

import java.util.function.Consumer;

/**
 * {@code left %*% t(right)} for values at the sites, such as a hat matrix. Its cells would pair borrowers with each
 * other, so it never exists. It can be a factor of a product, which is then taken from the other end, and it has a diagonal.
 *
 * @param line where it was made, which is where any other use is refused
 */
public record OuterProduct(Rows left, Rows right, int line) implements Value {
    @Override
    public void visit(Consumer<Lazy<?>> visitor) {
        left.visit(visitor);
        right.visit(visitor);
    }

    @Override
    public String description() {
        return "an n x n matrix";
    }
}
