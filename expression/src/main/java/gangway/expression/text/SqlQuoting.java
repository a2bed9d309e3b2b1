package gangway.expression.text;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import gangway.expression.Checkpoints;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/** Quotes identifiers and strings so that they stay text inside a SQL statement. */
public final class SqlQuoting {
    private static final Pattern PLAIN_IDENTIFIER = Pattern.compile("[a-z_][a-z0-9_]*");
    /** The keywords that {@code pg_get_keywords} does not list as unreserved. */
    private static final ImmutableSet<String> KEYWORDS =
            ImmutableSet.copyOf(Splitter.on(CharMatcher.whitespace()).split("""
            all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both
            case cast char character check coalesce collate collation column concurrently constraint create cross
            current_catalog current_date current_role current_schema current_time current_timestamp current_user dec
            decimal default deferrable desc distinct do else end except exists extract false fetch float for foreign
            freeze from full grant greatest group grouping having ilike in initially inner inout int integer
            intersect interval into is isnull join json json_array json_arrayagg json_exists json_object
            json_objectagg json_query json_scalar json_serialize json_table json_value lateral leading least left
            like limit localtime localtimestamp merge_action national natural nchar none normalize not notnull null
            nullif numeric offset on only or order out outer overlaps overlay placing position precision primary
            real references returning right row select session_user setof similar smallint some substring symmetric
            system_user table tablesample then time timestamp to trailing treat trim true union unique user using
            values varchar variadic verbose when where window with xmlattributes xmlconcat xmlelement xmlexists
            xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable"""));

    private SqlQuoting() {}

    /** Adds double quotes only if they are needed. */
    public static String quoteIdentifier(String name) {
        return PLAIN_IDENTIFIER.matcher(Checkpoints.wrapText(name)).matches() && !KEYWORDS.contains(name)
                ? name
                : '"' + name.replace("\"", "\"\"") + '"';
    }

    public static String quoteLiteral(String text) {
        return (text.contains("\\") ? "E'" : "'") + escapeByDoubling(text, "'") + "'";
    }

    /** Doubles each backslash, and each occurrence of the one character of {@code quote}. */
    public static String escapeByDoubling(String text, String quote) {
        StringJoiner result = new StringJoiner("");
        Checkpoints.forEachChunk(
                0,
                text.length(),
                (start, end) -> result.add(
                        text.substring(start, end).replace("\\", "\\\\").replace(quote, quote + quote)));
        return result.toString();
    }
}
