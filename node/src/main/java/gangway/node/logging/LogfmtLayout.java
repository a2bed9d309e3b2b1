package gangway.node.logging;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.JsonEscapeUtil;
import com.google.common.base.CharMatcher;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.StringJoiner;

/** Formats an event as one line of {@code key=value} pairs. Values are escaped, so none can forge a field or a line. */
final class LogfmtLayout extends LayoutBase<ILoggingEvent> {
    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter();
    private static final CharMatcher UNQUOTED_CHARACTERS =
            CharMatcher.inRange('a', 'z').or(CharMatcher.inRange('A', 'Z')).or(CharMatcher.anyOf("0123456789_.:-"));

    @Override
    public String doLayout(ILoggingEvent event) {
        String loggerName = event.getLoggerName();
        StringJoiner line = new StringJoiner(" ", "", "\n")
                .add(formatField("time", TIME_FORMAT.format(event.getInstant())))
                .add(formatField("level", event.getLevel()))
                .add(formatField("logger", loggerName.substring(loggerName.lastIndexOf('.') + 1)))
                .add(formatField("thread", event.getThreadName()))
                .add(formatField("message", event.getFormattedMessage()));
        if (event.getKeyValuePairs() != null) {
            event.getKeyValuePairs().forEach(pair -> line.add(formatField(pair.key, pair.value)));
        }
        if (event.getThrowableProxy() != null) {
            line.add(formatField("stack_trace", ThrowableProxyUtil.asString(event.getThrowableProxy())));
        }
        return line.toString();
    }

    private static String formatField(String key, Object value) {
        String text = String.valueOf(value);
        return key + "="
                + (!text.isEmpty() && UNQUOTED_CHARACTERS.matchesAllOf(text)
                        ? text
                        : '"' + JsonEscapeUtil.jsonEscapeString(text) + '"');
    }
}
