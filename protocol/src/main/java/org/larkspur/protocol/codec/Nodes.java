package org.larkspur.protocol.codec;

import static org.larkspur.protocol.codec.Messages.require;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Perturbation;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.protocol.Wire;

/** One row operator on the wire. Its inputs are numbers, so nothing here recurses. */
final class Nodes {
    static final Wire.Nothing NOTHING = Wire.Nothing.getDefaultInstance();

    private static final int MAX_INPUTS = 4096;
    private static final int MAX_COLS = 1 << 16;
    private static final int MAX_DATASETS = 32;

    private Nodes() {}

    /** @throws LarkspurException if no site would decode the node */
    static void checkLimits(RowExpr node) {
        if (node.datasets().size() > MAX_DATASETS) {
            throw EncodedWork.beyond(
                    "one value at the sites reads more than " + MAX_DATASETS + " datasets",
                    "Aggregate fewer datasets at a time.");
        } else if (node.inputs().size() > MAX_INPUTS || node.cols() > MAX_COLS) {
            throw EncodedWork.beyond(
                    "one value at the sites has more than %d parts or %d columns".formatted(MAX_INPUTS, MAX_COLS),
                    "Use fewer columns.");
        }
    }

    /** The caller adds the inputs. */
    static Wire.Node.Builder encode(RowOp op) {
        Wire.Node.Builder node = Wire.Node.newBuilder();
        return switch (op) {
            case RowOp.Source(DatasetName dataset, int cols) ->
                node.setSource(
                        Wire.Node.Source.newBuilder().setDataset(dataset.name()).setCols(cols));
            case RowOp.Constant(Matrix row) -> node.setConstant(Matrices.broadcast(row));
            case RowOp.Select(int[] columns) -> {
                Wire.Node.Select.Builder select = Wire.Node.Select.newBuilder();
                Arrays.stream(columns).forEach(select::addColumns);
                yield node.setSelect(select);
            }
            case RowOp.Concat _ -> node.setConcat(NOTHING);
            case RowOp.Unary(UnaryOp function) -> node.setUnary(function.name());
            case RowOp.Binary(BinaryOp function) -> node.setBinary(function.name());
            case RowOp.Choose _ -> node.setChoose(NOTHING);
            case RowOp.Product(Matrix factor) -> node.setProduct(Matrices.broadcast(factor));
            case RowOp.Fold(RowFold function) -> node.setFold(function.name());
            case RowOp.HeldBy(List<SiteId> sites) ->
                node.setHeldBy(Wire.Node.HeldBy.newBuilder()
                        .addAllSites(sites.stream().map(SiteId::name).toList()));
            case RowOp.RandomFold(int count, long seed) ->
                node.setRandomFold(
                        Wire.Node.RandomFold.newBuilder().setCount(count).setSeed(seed));
            case RowOp.Perturbed(RowOp plain, Perturbation how) ->
                encode(plain)
                        .setPerturbation(Wire.Node.Perturbation.newBuilder()
                                .setDraw(how.draw())
                                .setAmplified(how.amplified())
                                .setByTerms(how.byTerms()));
            case RowOp.Keep _ -> node.setKeep(NOTHING);
            case RowOp.Recall(Lineage kept, int cols) ->
                node.setRecall(Wire.Node.Recall.newBuilder()
                        .setKept(Identifiers.encode(kept))
                        .setCols(cols));
        };
    }

    /** Goes through {@link RowExpr#of}, so shapes are checked and the lineage is computed here, not believed. */
    static RowExpr decode(Wire.Node node, LongFunction<RowExpr> earlier) {
        require(node.getInputsCount() <= MAX_INPUTS, "too many inputs");
        RowExpr[] inputs = new RowExpr[node.getInputsCount()];
        Arrays.setAll(inputs, i -> earlier.apply(node.getInputs(i)));
        RowExpr expr = RowExpr.of(opOf(node), List.of(inputs));
        require(expr.cols() <= MAX_COLS && expr.datasets().size() <= MAX_DATASETS, "too wide an expression");
        return expr;
    }

    private static RowOp opOf(Wire.Node node) {
        Wire.Node.Perturbation how = node.getPerturbation();
        return node.hasPerturbation()
                ? new RowOp.Perturbed(
                        plainOpOf(node), new Perturbation(how.getDraw(), how.getAmplified(), how.getByTerms()))
                : plainOpOf(node);
    }

    private static RowOp plainOpOf(Wire.Node node) {
        return switch (node.getOpCase()) {
            case SOURCE ->
                new RowOp.Source(
                        new DatasetName(node.getSource().getDataset()),
                        node.getSource().getCols());
            case CONSTANT -> new RowOp.Constant(Matrices.decode(node.getConstant()));
            case SELECT -> {
                require(node.getSelect().getColumnsCount() <= MAX_COLS, "too wide a selection");
                int[] columns = new int[node.getSelect().getColumnsCount()];
                Arrays.setAll(columns, node.getSelect()::getColumns);
                yield new RowOp.Select(columns);
            }
            case CONCAT -> new RowOp.Concat();
            case UNARY -> new RowOp.Unary(UnaryOp.valueOf(node.getUnary()));
            case BINARY -> new RowOp.Binary(BinaryOp.valueOf(node.getBinary()));
            case CHOOSE -> new RowOp.Choose();
            case PRODUCT -> new RowOp.Product(Matrices.decode(node.getProduct()));
            case FOLD -> new RowOp.Fold(RowFold.valueOf(node.getFold()));
            case HELD_BY ->
                new RowOp.HeldBy(node.getHeldBy().getSitesList().stream()
                        .map(SiteId::new)
                        .toList());
            case RANDOM_FOLD ->
                new RowOp.RandomFold(
                        node.getRandomFold().getCount(), node.getRandomFold().getSeed());
            case KEEP -> new RowOp.Keep();
            case RECALL ->
                new RowOp.Recall(
                        Identifiers.decode(node.getRecall().getKept()),
                        node.getRecall().getCols());
            case DICTIONARY_ENTRY, OP_NOT_SET -> throw new IllegalArgumentException("a node without an operator");
        };
    }
}
