package gangway.columnar.symbol;

import gangway.columnar.ByteWords;
import java.util.Arrays;

/**
 * Chooses the symbols for a sample of text. Each round parses a longer part of the sample with the previous round's symbols, and
 * keeps the symbols and the concatenations of adjacent ones that cover the most bytes.
 */
public final class SymbolTrainer {
    public static final int SAMPLE_BYTES = 16 << 10;

    /** The length of the symbols can double in each round but the last, which only removes those that the others have displaced. */
    private static final int[] PARSED_BYTES_BY_ROUND = {1 << 10, 2 << 10, 6 << 10, 12 << 10, SAMPLE_BYTES};

    private static final int SLOT_BIT_COUNT = 13;
    private static final int SLOT_COUNT = 1 << SLOT_BIT_COUNT;
    private static final int MAX_CANDIDATE_COUNT = SLOT_COUNT * 3 / 4;

    /** A byte without a symbol takes two, so it gets one sooner than its frequency suggests. */
    private static final int SINGLE_BYTE_GAIN = 8;

    private final SymbolEncoder encoder = new SymbolEncoder();

    /** A hash table of the candidates. A count of 0 marks an empty slot. */
    private final int[] counts = new int[SLOT_COUNT];

    private final long[] symbols = new long[SLOT_COUNT];
    private final byte[] lengths = new byte[SLOT_COUNT];
    private final int[] usedSlots = new int[MAX_CANDIDATE_COUNT];
    private int candidateCount;

    private SymbolTrainer() {}

    /** Returns an encoder for text like {@code sample}, which has at least {@link #SAMPLE_BYTES}. */
    public static SymbolEncoder trainEncoder(byte[] sample) {
        SymbolTrainer trainer = new SymbolTrainer();
        trainer.selectCandidates();
        for (int parsedBytes : PARSED_BYTES_BY_ROUND) {
            trainer.countCandidates(sample, parsedBytes, /* concatenates= */ parsedBytes < SAMPLE_BYTES);
            trainer.selectCandidates();
        }
        return trainer.encoder;
    }

    private void countCandidates(byte[] sample, int parsedBytes, boolean concatenates) {
        long previousWord = 0;
        int previousLength = Long.BYTES;
        for (int offset = 0; offset <= parsedBytes - Long.BYTES; offset += previousLength) {
            long word = ByteWords.readWord(sample, offset);
            int length = encoder.measureMatch(word);
            countCandidate(word, length);
            if (concatenates && previousLength < Long.BYTES) {
                countCandidate(previousWord, Math.min(previousLength + length, Long.BYTES));
            }
            previousWord = word;
            previousLength = length;
        }
    }

    private void countCandidate(long word, int length) {
        long symbol = word & (-1L >>> (Long.SIZE - Byte.SIZE * length));
        int slot = (int) (((symbol + length) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BIT_COUNT));
        while (counts[slot] != 0 && (symbols[slot] != symbol || lengths[slot] != length)) {
            slot = (slot + 1) & (SLOT_COUNT - 1);
        }
        if (counts[slot] != 0) {
            counts[slot]++;
        } else if (candidateCount < MAX_CANDIDATE_COUNT) {
            counts[slot] = 1;
            symbols[slot] = symbol;
            lengths[slot] = (byte) length;
            usedSlots[candidateCount++] = slot;
        }
    }

    /** Gives the encoder the best candidates, and removes all. */
    private void selectCandidates() {
        int[] rankedSlots = new int[candidateCount];
        int rankedCount = 0;
        for (int index = 0; index < candidateCount; index++) {
            int slot = usedSlots[index];
            if (counts[slot] > 2 || lengths[slot] == 1) {
                int gain = counts[slot] * (lengths[slot] == 1 ? SINGLE_BYTE_GAIN : lengths[slot]);
                rankedSlots[rankedCount++] = (-gain << SLOT_BIT_COUNT) | slot;
            }
            counts[slot] = 0;
        }
        candidateCount = 0;
        Arrays.sort(rankedSlots, 0, rankedCount);
        long[] rankedSymbols = new long[rankedCount];
        int[] rankedLengths = new int[rankedCount];
        for (int rank = 0; rank < rankedCount; rank++) {
            int slot = rankedSlots[rank] & (SLOT_COUNT - 1);
            rankedSymbols[rank] = symbols[slot];
            rankedLengths[rank] = lengths[slot];
        }
        encoder.setSymbols(rankedSymbols, rankedLengths, rankedCount);
    }
}
