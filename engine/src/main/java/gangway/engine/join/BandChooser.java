package gangway.engine.join;

import gangway.columnar.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the two inequalities by which a {@link RangeIndex} searches. Opposite bounds of one column exclude more than other comparisons,
 * such as that of two ids in a self join. Of several such bands, the one that a sample finds narrowest wins.
 */
final class BandChooser {
    private static final int MAX_SAMPLE_COUNT = 128;

    /** The share of pairs that a band is assumed to accept if only the probe rows know its width. */
    private static final double DEFAULT_SELECTIVITY = 0.02;

    private record Band(Inequality upper, Inequality lower) {}

    private final BuildPayload payload;
    private final int[] keyOffsets;

    BandChooser(BuildPayload payload, int[] keyOffsets) {
        this.payload = payload;
        this.keyOffsets = keyOffsets;
    }

    List<Inequality> choosePair(List<Inequality> inequalities) {
        List<Band> bands = new ArrayList<>();
        for (Inequality lower : inequalities) {
            for (Inequality upper : inequalities) {
                if (lower.inversion() == 0
                        && upper.inversion() != 0
                        && countCommonColumns(new Band(upper, lower)) > 0) {
                    bands.add(new Band(upper, lower));
                }
            }
        }
        if (bands.isEmpty()) {
            return inequalities.subList(0, Math.min(2, inequalities.size()));
        }
        bands.sort(Comparator.comparingInt(BandChooser::countCommonColumns).reversed());
        Band best = bands.getFirst();
        if (bands.size() > 1) {
            int[] positions = samplePositions();
            List<Double> selectivities = bands.stream()
                    .map(band -> estimateSelectivity(band, positions))
                    .toList();
            best = bands.get(selectivities.indexOf(Collections.min(selectivities)));
        }
        return List.of(best.upper(), best.lower());
    }

    /** A common build column counts twice, because its band needs no tree. */
    private static int countCommonColumns(Band band) {
        return (band.lower().buildColumn() == band.upper().buildColumn() ? 2 : 0)
                + (band.lower().probeColumn() == band.upper().probeColumn() ? 1 : 0);
    }

    /** Samples the key with most rows, which has most of the pairs. */
    private int[] samplePositions() {
        int largestKeyId = 0;
        for (int keyId = 1; keyId + 1 < keyOffsets.length; keyId++) {
            largestKeyId = countRows(keyId) > countRows(largestKeyId) ? keyId : largestKeyId;
        }
        long rowCount = countRows(largestKeyId);
        int start = keyOffsets[largestKeyId];
        int[] positions = new int[(int) Math.min(rowCount, MAX_SAMPLE_COUNT)];
        Arrays.setAll(positions, index -> start + (int) (index * rowCount / positions.length));
        return positions;
    }

    private int countRows(int keyId) {
        return keyOffsets[keyId + 1] - keyOffsets[keyId];
    }

    /** No probe row is known yet, so the values of a build column stand in for them, as they would in a self join. */
    private double estimateSelectivity(Band band, int[] positions) {
        if (band.lower().probeColumn() != band.upper().probeColumn()) {
            return DEFAULT_SELECTIVITY;
        }
        int count = positions.length;
        BuildPayload.Reader reader = payload.createReader();
        reader.loadRows(positions.clone(), count);
        Vector probeValues = reader.getColumn(band.upper().buildColumn());
        boolean[] isRejected = new boolean[count * count];
        for (Inequality inequality : List.of(band.upper(), band.lower())) {
            long[] probeImages = new long[count];
            long[] buildImages = new long[count];
            inequality.computeProbeImages(probeValues, count, probeImages);
            inequality.computeBuildImages(reader.getColumn(inequality.buildColumn()), count, buildImages);
            for (int pair = 0; pair < isRejected.length; pair++) {
                isRejected[pair] |= probeImages[pair / count] > buildImages[pair % count];
            }
        }
        int matchCount = 0;
        for (boolean flag : isRejected) {
            matchCount += flag ? 0 : 1;
        }
        // Without any match, not even of a row with itself, the probe column probably has another unit.
        return matchCount == 0 ? DEFAULT_SELECTIVITY : (double) matchCount / isRejected.length;
    }
}
