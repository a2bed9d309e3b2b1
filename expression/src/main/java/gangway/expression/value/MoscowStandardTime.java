package gangway.expression.value;

import com.google.common.collect.ImmutableSortedMap;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;

/** The zone of the abbreviation MSK. It changed its offset twice, and unlike every region it has no summer time. */
final class MoscowStandardTime extends ZoneRulesProvider {
    @Override
    protected Set<String> provideZoneIds() {
        return Set.of("Moscow/Standard");
    }

    @Override
    protected ZoneRules provideRules(String zoneId, boolean forCaching) {
        ZoneOffset usual = ZoneOffset.ofHours(3);
        ZoneOffset advanced = ZoneOffset.ofHours(4);
        List<ZoneOffsetTransition> transitions = List.of(
                ZoneOffsetTransition.of(LocalDateTime.of(2011, 3, 27, 2, 0), usual, advanced),
                ZoneOffsetTransition.of(LocalDateTime.of(2014, 10, 26, 2, 0), advanced, usual));
        return ZoneRules.of(usual, usual, transitions, transitions, List.of());
    }

    @Override
    protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
        return ImmutableSortedMap.of("1", provideRules(zoneId, false));
    }
}
