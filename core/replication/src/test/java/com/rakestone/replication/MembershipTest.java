package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MembershipTest {
    @Test
    void firstThreeReplicasKeepTheirReleasedKeyIds() {
        assertThat(IntStream.range(0, 3)
                        .map(memberId -> createMembership(7)
                                .deriveCredential(memberId)
                                .getPrincipal()
                                .id()))
                .containsExactly(21, 22, 23);
    }

    @Test
    void everyMemberAndFenceOfEveryGroupHasItsOwnKey() {
        assertThat(Stream.of(1, 2, 3, 65_533, 65_534)
                        .map(MembershipTest::createMembership)
                        .flatMap(membership -> Stream.concat(
                                IntStream.range(0, Quorum.MAX_MEMBER_COUNT).mapToObj(membership::deriveCredential),
                                Stream.of(membership.deriveFenceCredential())))
                        .map(credential -> credential.getPrincipal().id()))
                .hasSize(45)
                .doesNotHaveDuplicates();
    }

    private static Membership createMembership(int groupId) {
        return new Membership(
                TestGroup.SECRET,
                groupId,
                0,
                TestGroup.ADDRESSES.get(0),
                TestGroup.ADDRESSES,
                new Quorum(5),
                List.of());
    }
}
