package org.larkspur.planner;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.algebra.Matrix;
import org.larkspur.planner.linear.Bilinear;
import org.larkspur.planner.linear.Patch;

/**
 * From the X'X that each site keeps, for an aggregate that is more than a product with it. The sites multiply, and the
 * other blocks, such as the X'y of {@code t(X) %*% (X %*% w - y)}, come from small tables at the centre. As with any
 * rewrite, a refusal or a lack of digits decides nothing, and the central route's {@code otherwise} takes over.
 *
 * @param products one question for each of the split's products
 */
record SplitAtSites(Route.Central central, Bilinear.Split split, List<Question> products) implements Route {
    @Override
    public List<Question> questions() {
        return Stream.concat(products.stream(), central.questions().stream()).toList();
    }

    @Override
    public Optional<Route> settle(List<Reply> replies) {
        Map<Patch, Matrix> values = new HashMap<>();
        for (int i = 0; i < products.size(); i++) {
            if (replies.get(i) instanceof Reply.Value(Matrix cells)) {
                values.put(split.products().get(i), cells);
            }
        }
        Optional<Matrix> value = central.order()
                .fill(replies.subList(products.size(), replies.size()))
                .filter(_ -> values.size() == products.size())
                .flatMap(tables -> central.bilinear().evaluate(tables, values));
        value.ifPresent(central::supplyRounded);
        return value.isPresent() ? Optional.empty() : central.otherwise().apply(central);
    }
}
