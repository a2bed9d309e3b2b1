package gangway.cli.load;

import java.util.List;
import java.util.regex.Pattern;

/** Refuses the total and subtotal rows of a report, which would count its amounts twice. */
final class SummaryRows {
    private static final Pattern LABEL = Pattern.compile(
            "(?iU)\\b((sub|sous)?-?tota(a?l|ls|le|ux)|sum|somme|suma|(zwischen|end)?summe|(ins)?gesamt\\w*)\\b");
    private static final Pattern LETTER = Pattern.compile("\\pL");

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
            hasSum |= index > 0 && profiles.get(index).hasSumOnLine(lineNumber);
            isIrregular |= profiles.get(index).becameTextOnLine(lineNumber);
        }
        if (hasSum || isIrregular) {
            String row = String.join(" ", records.getFields()).strip();
            if (LABEL.matcher(row).find()
                    || (hasSum && isIrregular && !LETTER.matcher(row).find())) {
                throw new LoadException("%s: %s looks like a summary row; remove it, or use COPY if it is data"
                        .formatted(records.getLocation(), LoadException.quoteText(row)));
            }
        }
    }
}
