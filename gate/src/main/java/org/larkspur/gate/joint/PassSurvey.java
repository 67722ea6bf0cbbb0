package org.larkspur.gate.joint;

import java.util.List;
import org.larkspur.gate.Declined;
import org.larkspur.kernels.ring.Reach;

/** What one pass over a site's part of the score shows, from which a joined sum is certified before it exists. */
sealed interface PassSurvey permits ScoreSurvey, WaveSurvey {
    void measureNext(ScoreReader reader);

    /**
     * Only after the last row, or the time of a refusal would show where its row lies.
     *
     * @return the reach that this site needs
     * @throws Declined if the site's own scores or labels are unfit
     */
    Reach reach();

    boolean isEmpty();

    /** The site's {@link CurveFloor}, as the peer may see it. */
    List<Long> shown(long all);

    /** The factor of the reader's row that that floor counts. It is 0 outside the cohort. */
    double floorAt(ScoreReader row);

    /**
     * What does not hold in every order of the peer's rows.
     *
     * @throws Declined if it is unlikely to hold in their true order
     */
    List<Doubt> doubts(MagnitudeBound peers, long all);
}
