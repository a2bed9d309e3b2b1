package gangway.tests.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates statements from rules. In a grammar file, {@code name:} starts a rule, a line indented by two spaces is one
 * of its alternatives, and a deeper line continues it. {@code <name>} expands to a random alternative, and all
 * occurrences of {@code <name:1>} in a statement expand to the same text.
 */
final class SqlGrammar {
    private static final Pattern REFERENCE = Pattern.compile("<(\\w+)(:\\d)?>");

    private final Map<String, List<String>> rules = new HashMap<>();
    private final RandomChoices choices;

    SqlGrammar(String resourceName, RandomChoices choices) throws IOException {
        this.choices = choices;
        String text = Resources.toString(Resources.getResource(SqlGrammar.class, resourceName), UTF_8);
        List<String> alternatives = new ArrayList<>();
        for (String line : text.replaceAll("\n {4,}", " ").lines().toList()) {
            if (line.matches("\\w+:")) {
                alternatives = new ArrayList<>();
                defineRule(line.replace(":", ""), alternatives);
            } else if (line.startsWith("  ")) {
                alternatives.add(line.strip());
            }
        }
    }

    void defineRule(String name, List<String> alternatives) {
        rules.put(name, alternatives);
    }

    void defineConstant(String name, Object value) {
        defineRule(name, List.of(value.toString()));
    }

    String expandTemplate(String template) {
        return expandReferences(template, new HashMap<>());
    }

    private String expandReferences(String template, Map<String, String> expansions) {
        return REFERENCE.matcher(template).replaceAll(reference -> {
            String name = reference.group(1);
            if (reference.group(2) == null || !expansions.containsKey(reference.group())) {
                String alternative = choices.pickOne(requireNonNull(rules.get(name), name));
                expansions.put(reference.group(), expandReferences(alternative, expansions));
            }
            return Matcher.quoteReplacement(expansions.get(reference.group()));
        });
    }
}
