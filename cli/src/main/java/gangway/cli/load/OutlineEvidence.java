package gangway.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/** Recognizes a column of section or version numbers, in which 1.1 and 1.10 are different values. */
final class OutlineEvidence {
    private static final Pattern OUTLINE_NUMBER = Pattern.compile("\\d{1,4}\\.(0|[1-9]\\d{0,2})");

    private final Set<String> firstAndTenthItems = new HashSet<>();
    private boolean isPossible = true;

    /** Records the field from {@code start} up to {@code end}. One such as 1.05 or -1.5 shows that the column has amounts. */
    void observeValue(byte[] bytes, int start, int end) {
        for (int offset = start; isPossible && offset < end; offset++) {
            if (bytes[offset] == '.') {
                String number = new String(bytes, start, end - start, UTF_8).strip();
                isPossible = OUTLINE_NUMBER.matcher(number).matches();
                if (number.endsWith(".1") || number.endsWith(".10")) {
                    firstAndTenthItems.add(number);
                }
            }
        }
    }

    boolean isOutline() {
        return isPossible && firstAndTenthItems.stream().anyMatch(item -> firstAndTenthItems.contains(item + "0"));
    }
}
