package gangway.expression.library;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.expression.Checkpoints;
import gangway.expression.Expression.Call;
import gangway.expression.kernel.Row;
import gangway.expression.pattern.Regex;
import gangway.expression.pattern.SimilarPatterns;
import gangway.expression.value.Texts;
import gangway.expression.value.ValueErrors;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Regular expression operators and functions. The text is always the first argument, and the pattern the second. */
final class RegexFunctions {
    private RegexFunctions() {}

    static void defineFunctions(FunctionLibrary library) {
        library.define("~(text,text) bool", row -> getRegex(row, "").hasMatch(row.getText(0)));
        library.define("~*(text,text) bool", row -> getRegex(row, "i").hasMatch(row.getText(0)));
        LikeFunctions.defineVariants(library, "~");
        LikeFunctions.defineVariants(library, "~*");
        library.define(
                "similar_to_escape(text,text?) text",
                row -> SimilarPatterns.convertToRegex(row.getText(0), row.getText(1, "\\")));
        library.define(
                "regexp_like(text,text,text?) bool",
                row -> getRegex(row, row.getText(2, "")).hasMatch(row.getText(0)));
        library.define(
                "substring(text,text) text",
                row -> findMatches(row, "", 1)
                        .findFirst()
                        .map(match -> match.getCaptures().getFirst())
                        .orElse(null));
        library.defineRewrite(
                "substring(text,text,text) text",
                call -> new Call(
                        "substring(text,text)",
                        List.of(
                                call.arguments().getFirst(),
                                new Call(
                                        "similar_to_escape(text,text?)",
                                        List.copyOf(call.arguments().subList(1, 3)),
                                        DataType.TEXT)),
                        DataType.TEXT));
        library.define(
                "regexp_match(text,text,text?) text[]",
                row -> findMatches(row, row.getText(2, ""), 1)
                        .findFirst()
                        .map(Regex.Match::getCaptures)
                        .orElse(null));
        library.define("regexp_matches(text,text,text?) text[]", row -> {
                    String options = row.getText(2, "");
                    return findMatches(row, options.replace("g", ""), 1)
                            .limit(options.contains("g") ? Long.MAX_VALUE : 1)
                            .map(Regex.Match::getCaptures)
                            .iterator();
                })
                .markSetReturning();
        library.define(
                "regexp_count(text,text,int4?,text?) int4",
                row -> findMatches(row, row.getText(3, ""), row.getInt(2, 1)).count());
        library.define(
                "regexp_substr(text,text,int4?,int4?,text?,int4?) text",
                row -> findOccurrence(row, row.getText(4, ""))
                        .map(match -> {
                            int groupIndex = getGroupIndex(match, row.getInt(5, 0));
                            return groupIndex < 0 ? null : match.groups().get(groupIndex);
                        })
                        .orElse(null));
        library.define("regexp_instr(text,text,int4?,int4?,int4?,text?,int4?) int4", RegexFunctions::findPosition);
        library.define("regexp_replace(text,text,text,text?) text", row -> replaceMatches(row, row.getText(3, ""), 1));
        library.define(
                "regexp_replace(text,text,text,int4,int4?,text?) text",
                row -> replaceMatches(row, row.getText(5, ""), row.getInt(3)));
        library.define("regexp_split_to_array(text,text,text?) text[]", RegexFunctions::splitText);
        library.define(
                        "regexp_split_to_table(text,text,text?) text",
                        row -> splitText(row).iterator())
                .markSetReturning();
    }

    private static Regex getRegex(Row row, String options) {
        return row.getCompiled(List.of(row.getText(1), options), _ -> new Regex(row.getText(1), options));
    }

    private static Stream<Regex.Match> findMatches(Row row, String options, int startPosition) {
        String text = row.getText(0);
        Regex regex = getRegex(row, options);
        int skippedCount = requireAtLeast("start", startPosition, 1) - 1;
        return skippedCount > Texts.getLength(text)
                ? Stream.empty()
                : regex.findMatches(text, text.offsetByCodePoints(0, skippedCount));
    }

    private static Optional<Regex.Match> findOccurrence(Row row, String options) {
        return findMatches(row, options, row.getInt(2, 1))
                .skip(requireAtLeast("n", row.getInt(3, 1), 1) - 1)
                .findFirst();
    }

    /** Returns the index of a subexpression that took part in {@code match}, or -1. */
    private static int getGroupIndex(Regex.Match match, int subexpression) {
        int index = requireAtLeast("subexpr", subexpression, 0) == 1
                        && match.groups().size() == 1
                ? 0
                : subexpression;
        return index < match.groups().size() && match.groups().get(index) != null ? index : -1;
    }

    private static long findPosition(Row row) {
        int endOption = row.getInt(4, 0);
        if (endOption != 0 && endOption != 1) {
            throw createParameterError("endoption", endOption);
        }
        Regex.Match match = findOccurrence(row, row.getText(5, "")).orElse(null);
        if (match == null) {
            return 0;
        }
        int groupIndex = getGroupIndex(match, row.getInt(6, 0));
        return groupIndex < 0
                ? 0
                : row.getText(0)
                                .codePointCount(
                                        0, endOption == 1 ? match.getEnd(groupIndex) : match.starts()[groupIndex])
                        + 1L;
    }

    private static String replaceMatches(Row row, String options, int startPosition) {
        int occurrence = requireAtLeast("n", row.getInt(4, options.contains("g") ? 0 : 1), 0);
        Stream<Regex.Match> matches = findMatches(row, options.replace("g", ""), startPosition);
        Iterator<Regex.Match> replaced =
                (occurrence == 0 ? matches : matches.skip(occurrence - 1).limit(1)).iterator();
        String text = row.getText(0);
        StringBuilder result = new StringBuilder();
        int position = 0;
        int stepCount = 0;
        while (replaced.hasNext()) {
            stepCount = Checkpoints.passIfDue(stepCount + row.getText(2).length());
            Regex.Match match = replaced.next();
            appendReplacement(row.getText(2), match, result.append(text, position, match.starts()[0]));
            position = match.getEnd(0);
        }
        return result.append(text, position, text.length()).toString();
    }

    private static void appendReplacement(String replacement, Regex.Match match, StringBuilder result) {
        int index = 0;
        while (index < replacement.length()) {
            char character = replacement.charAt(index++);
            int groupIndex = character == '\\' && index < replacement.length()
                    ? "&123456789".indexOf(replacement.charAt(index))
                    : -1;
            if (groupIndex >= 0) {
                result.append(
                        groupIndex < match.groups().size()
                                ? Objects.requireNonNullElse(match.groups().get(groupIndex), "")
                                : "");
                index++;
            } else {
                result.append(character);
                index += character == '\\' && replacement.startsWith("\\", index) ? 1 : 0;
            }
            Texts.checkResultLength(result.length());
        }
    }

    private static List<String> splitText(Row row) {
        String text = row.getText(0);
        List<String> parts = new ArrayList<>();
        int position = 0;
        Iterator<Regex.Match> matches = findMatches(row, row.getText(2, ""), 1).iterator();
        while (matches.hasNext()) {
            Regex.Match match = matches.next();
            Texts.checkElementCount(parts.size());
            // An empty match at either end, or directly after another match, does not split.
            if (match.getEnd(0) > position && match.starts()[0] < text.length()) {
                parts.add(text.substring(position, match.starts()[0]));
                position = match.getEnd(0);
            }
        }
        parts.add(text.substring(position));
        return parts;
    }

    private static int requireAtLeast(String name, int value, int minValue) {
        if (value < minValue) {
            throw createParameterError(name, value);
        }
        return value;
    }

    private static SqlException createParameterError(String name, int value) {
        return ValueErrors.createInvalidParameter("invalid value for parameter \"%s\": %s".formatted(name, value));
    }
}
