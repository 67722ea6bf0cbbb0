package org.larkspur.algebra.catalog;

import java.util.Optional;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/** How far a partner's dataset is linked with one lender's rows, by what the two have announced. */
public record LinkState(DatasetName dataset, SiteId partner, SiteId lender, Stage stage) {
    public enum Stage {
        LINKED,
        PENDING,
        NOT_SHARED,
        REFUSED
    }

    /** Why no job that includes the lender may read the dataset, if none may. */
    public Optional<Withheld> obstacle() {
        return switch (stage) {
            case LINKED -> Optional.empty();
            case PENDING -> Optional.of(new Withheld(lender, dataset, Refusal.LINK_PENDING));
            case NOT_SHARED -> Optional.of(new Withheld(lender, dataset, Refusal.BORROWERS_NOT_SHARED));
            case REFUSED -> Optional.of(new Withheld(lender, dataset, Refusal.LINK_REFUSED));
        };
    }
}
