package gangway.cli.load;

import java.util.List;
import java.util.regex.Pattern;

/** Refuses the total and subtotal rows of a report, which would count its amounts twice. */
final class SummaryRows {
    private static final Pattern LABEL = Pattern.compile(
            "(?iU)\\b((sub|sous)?-?tota(a?l|ls|le|ux)|sum|somme|suma|(zwischen|end)?summe|(ins)?gesamt\\w*)\\b");
    private static final Pattern LETTER = Pattern.compile("\\pL");

    /** The sum of a column's numbers so far. */
    static final class RunningSum {
        /** Allows for amounts that were rounded after they were added. */
        private static final double TOLERANCE = 0.002;

        /** The latest line whose number was about the sum of those above it. */
        long sumLineNumber;

        private double firstValue = Double.NaN;
        private double previousValue;
        private double sum;

        void addValue(double value, long lineNumber) {
            if (Math.abs(value - sum) < Math.abs(value == 0 ? previousValue : value) * TOLERANCE) {
                sumLineNumber = lineNumber;
            }
            firstValue = Double.isNaN(firstValue) ? value : firstValue;
            previousValue = value;
            sum += value;
        }

        boolean startsWithSum() {
            return Math.abs(sum - 2 * firstValue) < Math.abs(firstValue) * TOLERANCE;
        }
    }

    private SummaryRows() {}

    /**
     * Checks the current record, which {@code profiles} have observed. A label alone does not mark a summary, because
     * Total may be a customer. It takes two of these: a label, a sum of the rows above, and an irregular row.
     */
    static void requireDataRow(CsvRecords records, List<ColumnProfile> profiles) throws LoadException {
        long lineNumber = records.getLineNumber();
        boolean hasSum = false;
        boolean isIrregular = records.isMissing(0);
        for (int index = 0; index < profiles.size(); index++) {
            // Row number 3 is the sum of the row numbers above it.
            hasSum |= profiles.get(index).hasSumOnLine(lineNumber)
                    && (index > 0 || !records.getField(0).equals("3"));
            isIrregular |= profiles.get(index).becameTextOnLine(lineNumber);
        }
        if (hasSum || isIrregular) {
            String row = String.join(" ", records.getFields()).strip();
            if (LABEL.matcher(row).find()
                    || (hasSum && isIrregular && !LETTER.matcher(row).find())) {
                throw createError(records.getLocation(), row);
            }
        }
    }

    /** Checks the first record, after {@code profiles} have observed all of them. */
    static void requireFirstDataRow(String location, List<String> fields, List<ColumnProfile> profiles)
            throws LoadException {
        String row = String.join(" ", fields).strip();
        if (LABEL.matcher(row).find() && profiles.stream().anyMatch(ColumnProfile::startsWithSum)) {
            throw createError(location, row);
        }
    }

    private static LoadException createError(String location, String row) {
        return new LoadException("%s: %s looks like a summary row; remove it, or use COPY if it is data"
                .formatted(location, LoadException.quoteText(row)));
    }
}
