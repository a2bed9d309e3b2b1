package gangway.sql.syntax;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.Set;

/** The words whose use as names PostgreSQL restricts, as {@code pg_get_keywords()} classifies them. */
final class Keywords {
    /** Reserved, but allowed as the name of a function or type. */
    private static final Set<String> FUNCTION_NAMES = splitWords("""
            authorization binary collation concurrently cross current_schema freeze full ilike inner is isnull join
            left like natural notnull outer overlaps right similar tablesample verbose""");

    private static final Set<String> FULLY_RESERVED = splitWords("""
            all analyse analyze and any array as asc asymmetric both case cast check collate column constraint create
            current_catalog current_date current_role current_time current_timestamp current_user default deferrable
            desc distinct do else end except false fetch for foreign from grant group having in initially intersect
            into lateral leading limit localtime localtimestamp not null offset on only or order placing primary
            references returning select session_user some symmetric system_user table then to trailing true union
            unique user using variadic when where window with""");

    private static final Set<String> LABELS_REQUIRING_AS = splitWords("""
            array as char character create day except fetch filter for from grant group having hour intersect into
            isnull limit minute month notnull offset on order over overlaps precision returning second to union
            varying where window with within without year""");

    private Keywords() {}

    static Set<String> getReservedWords() {
        return Sets.union(FULLY_RESERVED, FUNCTION_NAMES);
    }

    static boolean isReserved(String word) {
        return FULLY_RESERVED.contains(word) || FUNCTION_NAMES.contains(word);
    }

    static boolean isAllowedAsFunctionName(String word) {
        return !FULLY_RESERVED.contains(word);
    }

    /** Returns whether {@code word} can be a select list alias without {@code AS}. */
    static boolean isAllowedAsBareLabel(String word) {
        return !LABELS_REQUIRING_AS.contains(word);
    }

    private static Set<String> splitWords(String words) {
        return ImmutableSet.copyOf(Splitter.on(' ').split(words.replace('\n', ' ')));
    }
}
