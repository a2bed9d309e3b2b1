package gangway.node.quota;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.columnar.SqlState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedResourceTest {
    private static final long MIB = 1 << 20;

    private final SharedResource resource = new SharedResource(
            new SharedResource.Limits("temporary files", SqlState.DISK_FULL, 80 * MIB, 40 * MIB, ""));
    private final List<String> revokedTeams = new ArrayList<>();

    @Test
    void revokesLargestAccountOfTeamThatHoldsMost() {
        openAccount("finance").reserve(20 * MIB);
        SharedResource.Account largest = openAccount("finance");
        largest.reserve(25 * MIB);
        openAccount("sales").reserve(35 * MIB);

        openAccount("claims").reserve(MIB);

        assertThat(revokedTeams).containsExactly("finance");
        assertThat(largest.tryReserveRequired(1)).isFalse();
        largest.release(25 * MIB);
        assertThat(resource.getReservedBytes()).isEqualTo(56 * MIB);
    }

    @Test
    void refusesTeamThatWouldHoldMost() {
        openAccount("finance").reserve(40 * MIB);
        openAccount("sales").reserve(35 * MIB);

        assertThatThrownBy(() -> openAccount("sales").reserve(6 * MIB))
                .hasMessageContaining("team \"sales\" is furthest above its share");

        assertThat(revokedTeams).containsExactly("sales");
        assertThat(resource.getReservedBytes()).isEqualTo(75 * MIB);
    }

    @Test
    void reportsNoShortageForAccountAboveItsOwnLimit() {
        assertThatThrownBy(() -> openAccount("finance").reserve(41 * MIB))
                .hasMessageContaining("the limit is " + 40 * MIB);
        assertThat(revokedTeams).isEmpty();
    }

    @Test
    void givesAccountWithPriorityItsWholeLimitAndNeverRevokesIt() {
        for (int teamIndex = 0; teamIndex < 7; teamIndex++) {
            openAccount("team" + teamIndex).reserve(10 * MIB);
        }
        resource.openAccount(new ResourceOwner("finance", true, _ -> revokedTeams.add("finance")))
                .reserve(40 * MIB);
        openAccount("claims").reserve(MIB);

        assertThat(revokedTeams).hasSize(4).doesNotContain("finance");
    }

    @Test
    void keepsLastEighthOfOptionalBytesForTeamsWithinTheirShare() {
        assertThat(openAccount("finance").tryReserve(40 * MIB)).isTrue();
        assertThat(openAccount("finance").tryReserve(30 * MIB)).isTrue();

        assertThat(openAccount("finance").tryReserve(MIB)).isFalse();
        assertThat(openAccount("sales").tryReserve(10 * MIB)).isTrue();
        assertThat(openAccount("sales").tryReserve(1)).isFalse();
        assertThat(revokedTeams).isEmpty();
    }

    @Test
    void revokesOptionalAccountFirstAndNothingForIt() {
        SharedResource.Account optional =
                resource.openOptionalAccount(new ResourceOwner("sales", _ -> revokedTeams.add("sales")));
        openAccount("finance").reserve(40 * MIB);
        openAccount("finance").reserve(25 * MIB);
        optional.reserve(10 * MIB);
        assertThat(optional.tryReserveRequired(10 * MIB)).isFalse();
        assertThat(revokedTeams).isEmpty();

        openAccount("claims").reserve(10 * MIB);

        assertThat(revokedTeams).containsExactly("sales");
        assertThat(resource.getReservedBytes()).isEqualTo(75 * MIB);
    }

    private SharedResource.Account openAccount(String team) {
        return resource.openAccount(new ResourceOwner(team, _ -> revokedTeams.add(team)));
    }
}
