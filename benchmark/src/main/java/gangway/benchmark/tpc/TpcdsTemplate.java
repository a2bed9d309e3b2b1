package gangway.benchmark.tpc;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Interprets the {@code define} statements of a TPC-DS query template, and substitutes their values. */
final class TpcdsTemplate {
    private static final Pattern DEFINITION = Pattern.compile("(?i)define\\s+(\\w+)\\s*=([^;]*);");
    private static final Pattern REFERENCE = Pattern.compile("\\[(\\w+)(?:\\.(\\d+))?]");
    private static final Pattern CALL = Pattern.compile("(?s)(\\w+)\\s*\\((.*)\\)");

    /** A list of unique values is drawn from this many samples for each element, and repeats values if they are few. */
    private static final int SAMPLES_PER_ELEMENT = 20;

    private final String body;
    private final Map<String, String> definitions = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<String, List<String>> drawnValues = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final TpcdsDistributions distributions;
    private final RandomGenerator random;

    TpcdsTemplate(String text, TpcdsDistributions distributions, RandomGenerator random) {
        this.distributions = distributions;
        this.random = random;
        DEFINITION
                .matcher(text)
                .results()
                .forEach(definition ->
                        definitions.put(definition.group(1), definition.group(2).strip()));
        body = DEFINITION
                .matcher(text)
                .replaceAll("")
                .replaceAll("\\[_LIMIT[AB]]", "")
                .replace("[_LIMITC]", " limit [_LIMIT]");
    }

    /** Returns the template's statements with newly drawn values. */
    List<String> drawStatements() throws SQLException {
        drawnValues.clear();
        return Splitter.on(';').trimResults().omitEmptyStrings().splitToList(substituteReferences(body));
    }

    private String substituteReferences(String text) throws SQLException {
        StringBuilder result = new StringBuilder();
        Matcher reference = REFERENCE.matcher(text);
        while (reference.find()) {
            List<String> values = getVariable(reference.group(1));
            int index = reference.group(2) == null ? 0 : Integer.parseInt(reference.group(2)) - 1;
            reference.appendReplacement(result, Matcher.quoteReplacement(values.get(index % values.size())));
        }
        return reference.appendTail(result).toString();
    }

    private List<String> getVariable(String name) throws SQLException {
        List<String> values = drawnValues.get(name);
        if (values == null) {
            values = evaluateDefinition(
                    requireNonNull(definitions.get(name), () -> "variable " + name + " is not defined"));
            drawnValues.put(name, values);
        }
        return values;
    }

    private List<String> evaluateDefinition(String expression) throws SQLException {
        Matcher call = CALL.matcher(expression);
        if (!call.matches() || !call.group(1).equals("ulist")) {
            return List.of(evaluateExpression(expression));
        }
        List<String> arguments = splitArguments(call.group(2));
        int size = Integer.parseInt(arguments.get(1));
        Set<String> values = new LinkedHashSet<>();
        for (int sample = 0; sample < size * SAMPLES_PER_ELEMENT && values.size() < size; sample++) {
            values.add(evaluateExpression(arguments.getFirst()));
        }
        return List.copyOf(values);
    }

    private String evaluateExpression(String expression) throws SQLException {
        Matcher call = CALL.matcher(expression);
        if (!call.matches()) {
            // A weighted choice is {"text", weight}, and + concatenates.
            String term = expression.startsWith("{")
                    ? expression.substring(1, expression.lastIndexOf(',')).strip()
                    : expression;
            return substituteReferences(term).replaceAll("(\\s*\\+\\s*)?\"", "");
        }
        List<String> arguments = new ArrayList<>();
        for (String argument : splitArguments(call.group(2))) {
            arguments.add(evaluateExpression(argument));
        }
        return switch (call.group(1).toLowerCase(Locale.ROOT)) {
            case "text" -> drawElement(arguments);
            case "random" ->
                Long.toString(random.nextLong(parseQuotient(arguments.get(0)), parseQuotient(arguments.get(1)) + 1));
            case "date" ->
                LocalDate.ofEpochDay(
                                random.nextLong(parseEpochDay(arguments.get(0)), parseEpochDay(arguments.get(1)) + 1))
                        .toString();
            case "rowcount" -> distributions.getRowCount(arguments.getFirst());
            case "dist" ->
                drawElement(distributions.getValues(arguments.get(0), arguments.get(1)))
                        .replace("'", "''");
            case "distmember" ->
                distributions.getMember(arguments.get(0), Integer.parseInt(arguments.get(1)), arguments.get(2));
            default -> throw new IllegalArgumentException("unknown function in " + expression);
        };
    }

    private long parseQuotient(String text) throws SQLException {
        List<String> operands = Splitter.on('/').trimResults().splitToList(text);
        return Long.parseLong(evaluateExpression(operands.getFirst()))
                / (operands.size() == 1 ? 1 : Long.parseLong(operands.getLast()));
    }

    private static long parseEpochDay(String text) {
        return LocalDate.parse(text, DateTimeFormatter.ofPattern("uuuu-M-d")).toEpochDay();
    }

    private String drawElement(List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static List<String> splitArguments(String text) {
        List<String> arguments = new ArrayList<>();
        int depth = 0;
        int start = 0;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character == '(' || character == '{') {
                depth++;
            } else if (character == ')' || character == '}') {
                depth--;
            } else if (character == ',' && depth == 0) {
                arguments.add(text.substring(start, index).strip());
                start = index + 1;
            }
        }
        arguments.add(text.substring(start).strip());
        return arguments;
    }
}
