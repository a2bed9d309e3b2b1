package gangway.node.options;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Supplies an option that is not on the command line, such as {@code --data-directory}: from the environment variable
 * {@code GANGWAY_DATA_DIRECTORY}, or else from the key {@code data-directory} in the {@code --config} file.
 */
public final class OptionDefaults implements IDefaultValueProvider {
    public static final String CONFIG_OPTION = "--config";
    private static final Pattern PROFILE_VARIABLE =
            Pattern.compile("GANGWAY_S3_\\w+_(ENDPOINT|REGION|ACCESS_KEY|SECRET_KEY)");
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private final Map<String, String> environment;
    private @Nullable Properties fileValues;

    public OptionDefaults(Map<String, String> environment) {
        this.environment = environment;
    }

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
            return null;
        }
        String key = option.longestName().substring("--".length());
        String value = readEnvironment(key);
        if (value != null) {
            return value;
        }
        if (fileValues == null) {
            fileValues = readFile(option.command());
        }
        value = fileValues == null ? null : fileValues.getProperty(key);
        // systemd and the container image set this variable.
        return value == null && key.equals("data-directory") ? environment.get("STATE_DIRECTORY") : value;
    }

    /** Returns the settings of the object storage profiles, by the names of their environment variables. */
    public Map<String, String> collectProfileSettings() {
        Map<String, String> settings = new HashMap<>();
        if (fileValues != null) {
            fileValues.forEach((key, value) -> settings.put(formatVariable((String) key), (String) value));
        }
        settings.putAll(environment);
        settings.keySet()
                .removeIf(variable -> !PROFILE_VARIABLE.matcher(variable).matches());
        return Map.copyOf(settings);
    }

    private @Nullable String readEnvironment(String key) {
        return environment.get(formatVariable(key));
    }

    private static String formatVariable(String key) {
        return "GANGWAY_" + key.toUpperCase(Locale.ROOT).replace('-', '_');
    }

    private @Nullable Properties readFile(CommandSpec command) {
        Path optionValue = command.findOption(CONFIG_OPTION).getValue();
        String file = optionValue != null ? optionValue.toString() : readEnvironment("config");
        if (file == null) {
            return null;
        }
        Properties values = new Properties();
        try {
            values.load(new StringReader(Files.readString(Path.of(file)).replace(BYTE_ORDER_MARK, "")));
        } catch (IOException exception) {
            throw new ParameterException(command.commandLine(), "cannot read --config: " + exception, exception);
        }
        for (String key : values.stringPropertyNames()) {
            if (command.findOption("--" + key) == null
                    && !PROFILE_VARIABLE.matcher(formatVariable(key)).matches()) {
                throw new ParameterException(command.commandLine(), "unknown key \"%s\" in %s".formatted(key, file));
            }
            values.setProperty(key, values.getProperty(key).strip());
        }
        return values;
    }
}
