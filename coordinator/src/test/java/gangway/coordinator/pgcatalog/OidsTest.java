package gangway.coordinator.pgcatalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OidsTest {
    @ParameterizedTest
    @CsvSource({
        "1, 1, true",
        "1, 67108863, true",
        "50, 20000, true",
        "32767, 4095, true",
        "32767, 4096, false",
        "1000001, 1, false"
    })
    void unpacksEveryRelationIdThatIsNotHashed(long coordinatorId, long counter, boolean isPacked) {
        long relationId = (coordinatorId << Integer.SIZE) + counter;

        assertThat(Oids.unpackRelationId(Oids.getRelationOid(relationId)))
                .isEqualTo(isPacked ? Long.valueOf(relationId) : null);
    }
}
