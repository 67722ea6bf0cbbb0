package org.larkspur.language.operator;

/** What a reduction gives one result for. */
public enum Axis {
    ALL,
    ROW,
    COLUMN;

    Axis turned() {
        return switch (this) {
            case ALL -> ALL;
            case ROW -> COLUMN;
            case COLUMN -> ROW;
        };
    }
}
