package com.rakestone.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RoutesTest {
    @Test
    void sessionsWithTheSameAccountsFormAPool() {
        List<SessionConfiguration> sessions = List.of(
                createSession(4, 1, "A", "B"), createSession(2, 1, "B", "A"), createSession(3, 1), createSession(5, 1));

        Routes routes = new Routes(sessions);

        assertThat(sessions).extracting(routes::getPoolId).containsExactly(2, 2, 3, 3);
        assertThat(routes.getSessions("A")).extracting(SessionConfiguration::id).containsExactly(2);
        assertThat(routes.getSessions("C")).extracting(SessionConfiguration::id).containsExactly(3);
    }

    @Test
    void spareIsAStandbyInThePoolOfItsMainSession() {
        SessionConfiguration spare = createSession(1, 1)
                .withFix(new FixSessionSettings(
                        "SPARE", Optional.empty(), Optional.empty(), Optional.of(2), Optional.empty()));

        Routes routes = new Routes(List.of(spare, createSession(2, 1, "A")));

        assertThat(spare.isStandby()).isTrue();
        assertThat(routes.getPoolId(spare)).isEqualTo(2);
        assertThat(routes.getSessions("B")).isEmpty();
    }

    @Test
    void accountCannotBeInTwoPoolsOfAVenue() {
        assertThatThrownBy(() -> new Routes(List.of(createSession(1, 1, "A", "B"), createSession(2, 1, "A"))))
                .hasMessageContaining("sessions 1 and 2 both route account 'A' to venue ALPHA");
        assertThatThrownBy(() -> new Routes(List.of(createSession(1, 1), createSession(2, 2))))
                .hasMessageContaining("sessions 1 and 2 both route every unlisted account to venue ALPHA");
    }

    @Test
    void poolNeedsAnActiveMember() {
        assertThatThrownBy(() -> new Routes(List.of(createSession(1, 1).withDraining(true))))
                .hasMessageContaining("every session in the pool of session 1 is standby or draining");
    }

    private static SessionConfiguration createSession(int id, int groupId, String... accounts) {
        return new SessionConfiguration(id, "ALPHA", groupId, List.of(accounts));
    }
}
