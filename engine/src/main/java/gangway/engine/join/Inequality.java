package gangway.engine.join;

import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.sort.KeyImages;
import gangway.engine.vector.Selections;
import gangway.plan.node.JoinInequality;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A pair can match only if the probe value's {@link KeyImages image} does not exceed the build value's.
 *
 * @param linearBound if not null, its bound takes the place of the probe value
 */
record Inequality(
        int probeColumn,
        int buildColumn,
        long inversion,
        boolean acceptsNull,
        boolean acceptsNullProbe,
        @Nullable LinearBound linearBound) {
    static List<Inequality> fromLayout(TableLayout layout) {
        List<Inequality> inequalities = new ArrayList<>();
        for (JoinInequality source : layout.inequalities()) {
            inequalities.add(new Inequality(
                    JoinLayout.getProbeColumn(source),
                    layout.getBuildColumn(source),
                    source.isUpperBound() ? 0 : -1,
                    source.acceptsNull(),
                    false,
                    null));
        }
        for (LinearBound bound : layout.linearBounds()) {
            inequalities.add(new Inequality(
                    bound.probeColumn(), bound.buildColumn(), bound.isLowerBound() ? 0 : -1, false, false, bound));
        }
        for (JoinInequality exchanged : layout.openProbeBounds()) {
            JoinInequality source = new JoinInequality(
                    /* probe= */ exchanged.build(),
                    exchanged.operator().swapOperands(),
                    /* build= */ exchanged.probe(),
                    false);
            inequalities.add(new Inequality(
                    JoinLayout.getProbeColumn(source),
                    layout.getBuildColumn(source),
                    source.isUpperBound() ? 0 : -1,
                    false,
                    true,
                    null));
        }
        return inequalities;
    }

    void computeBuildImages(Vector column, int count, long[] images) {
        computeImages(column, count, Long.MAX_VALUE, acceptsNull, images);
        if (linearBound != null) {
            linearBound.acceptUnboundedValues(column, count, images);
        }
    }

    void computeProbeImages(Vector column, int count, long[] images) {
        Vector bounds = column;
        if (linearBound != null) {
            linearBound.computeImages(column, count, images);
            bounds = new LongVector(images, column.nulls());
        }
        computeImages(bounds, count, Long.MIN_VALUE, acceptsNullProbe, images);
    }

    /** A boxed numeric gets {@code wildcard}, the image that matches every other, and NULL gets its opposite unless {@code matchesNull}. */
    private void computeImages(Vector column, int count, long wildcard, boolean matchesNull, long[] images) {
        if (!KeyImages.hasImages(column)) {
            Arrays.fill(images, 0, count, wildcard);
        } else {
            KeyImages.computeImages(column, Selections.getIdentity(), 0, count, 0, inversion, images);
        }
        boolean[] nulls = column.nulls();
        long nullImage = matchesNull ? wildcard : ~wildcard;
        for (int rowIndex = 0; nulls != null && rowIndex < count; rowIndex++) {
            images[rowIndex] = nulls[rowIndex] ? nullImage : images[rowIndex];
        }
    }
}
