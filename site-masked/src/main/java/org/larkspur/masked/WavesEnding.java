package org.larkspur.masked;

import java.io.IOException;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.kernels.ring.SharedWaves;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.TicketMasks;

/** The sites open each row's sigmoid and label under masks, and add up their {@link SharedWaves}. */
final class WavesEnding implements SigmoidPipeline.Ending {
    private final TicketMasks.Pass masks;
    private final Optional<DealtSupplies> dealer;
    private final int harmonics;
    private final CpuThrottle throttle;
    private final SharedWaves waves;

    /** @param dealer only the lender has one */
    WavesEnding(TicketMasks.Pass masks, Optional<DealtSupplies> dealer, int harmonics, CpuThrottle throttle) {
        this.masks = masks;
        this.dealer = dealer;
        this.harmonics = harmonics;
        this.throttle = throttle;
        this.waves = new SharedWaves(harmonics);
    }

    @Override
    public int cols() {
        return SharedWaves.OPENED;
    }

    @Override
    public SigmoidPipeline.Halves split(RingMatrix sigmoids, long[] labels) {
        boolean[] events = new boolean[labels.length];
        IntStream.range(0, labels.length).forEach(row -> events[row] = labels[row] != 0);
        RingMatrix message = waves.masked(sigmoids, events, masks.openings(events.length));
        return new SigmoidPipeline.Halves(message, message);
    }

    @Override
    public void add(RingMatrix opened) throws IOException, InterruptedException {
        for (int first = 0; first < opened.rows(); first += TicketMasks.WAVE_ROWS) {
            int rows = Math.min(TicketMasks.WAVE_ROWS, opened.rows() - first);
            RingMatrix some = opened.rowsFrom(first, rows);
            RingMatrix supplies =
                    dealer.isPresent() ? dealer.get().nextWaves(rows, harmonics) : masks.waves(rows, harmonics);
            throttle.work(() -> waves.add(some, supplies));
        }
    }

    RingMatrix share(long leftOut) {
        return waves.share(leftOut);
    }
}
