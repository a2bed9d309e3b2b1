package gangway.node.options;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts a size such as {@code 512m}, {@code 1.5 GB} or {@code 4GiB} to bytes. All units are powers of 1,024. */
public final class ByteSizeConverter implements ITypeConverter<Long> {
    private static final String UNITS = "kmgt";
    private static final Pattern SIZE = Pattern.compile("(\\d+(?:\\.\\d+)?) *(?:([kmgt])i?)?b?");

    @Override
    public Long convert(String text) {
        Matcher matcher = SIZE.matcher(text.strip().toLowerCase(Locale.ROOT));
        if (!matcher.matches()) {
            throw new TypeConversionException("expected a size such as 512MB or 4GB, got \"" + text + "\"");
        }
        int shift = matcher.group(2) == null ? 0 : 10 * (UNITS.indexOf(matcher.group(2)) + 1);
        return new BigDecimal(matcher.group(1))
                .multiply(BigDecimal.valueOf(1L << shift))
                .toBigInteger()
                .longValueExact();
    }
}
