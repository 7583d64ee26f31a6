package com.rakestone.config;

import com.rakestone.config.toml.Default;
import com.rakestone.config.toml.InvalidSettingException;
import com.rakestone.config.toml.Range;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The members that share one journal. Their replica IDs count from 0 through {@code replicas}, and then through {@code learners}.
 *
 * @param replicas the voters
 * @param learners the members that copy the committed journal, and never vote
 * @param fencedAddresses the replication addresses of the voters that {@code promote} has replaced
 */
public record GroupConfiguration(
        @Range(min = 1, max = ClusterConfiguration.MAX_ID) int id,
        List<ReplicaConfiguration> replicas,
        @Default("[]") List<ReplicaConfiguration> learners,
        @Default("[]") List<Address> fencedAddresses) {
    public static final int DEFAULT_VOTER_COUNT = 3;

    static final int MAX_LEARNER_COUNT = 3;

    public GroupConfiguration {
        replicas = List.copyOf(replicas);
        learners = List.copyOf(learners);
        fencedAddresses = List.copyOf(fencedAddresses);
        if (replicas.size() != 3 && replicas.size() != 5) {
            throw new InvalidSettingException(
                    "replicas", "group " + id + " has " + replicas.size() + " replicas; expected 3 or 5");
        }
        if (learners.size() > MAX_LEARNER_COUNT) {
            throw new InvalidSettingException(
                    "learners",
                    "group " + id + " has " + learners.size() + " learners; expected at most " + MAX_LEARNER_COUNT);
        }
    }

    /** Returns the voters and the learners, by replica ID. */
    public List<ReplicaConfiguration> listMembers() {
        return Stream.concat(replicas.stream(), learners.stream()).toList();
    }

    public int countMembers() {
        return replicas.size() + learners.size();
    }

    public boolean isLearner(int replicaId) {
        return checkReplicaId(replicaId) >= replicas.size();
    }

    /** Returns a voter or a learner. */
    public ReplicaConfiguration getReplica(int replicaId) {
        return listMembers().get(checkReplicaId(replicaId));
    }

    /** Returns {@code replicaId} if it is that of a member. */
    public int checkReplicaId(int replicaId) {
        if (replicaId < 0 || replicaId >= countMembers()) {
            String lowerIds = IntStream.range(0, countMembers() - 1)
                    .mapToObj(Integer::toString)
                    .collect(Collectors.joining(", "));
            throw new InvalidInputException(
                    "replica " + replicaId + " is not " + lowerIds + " or " + (countMembers() - 1));
        }
        return replicaId;
    }

    /** Returns a group with the same members. */
    public GroupConfiguration withId(int groupId) {
        return new GroupConfiguration(groupId, replicas, learners, fencedAddresses);
    }

    /** Returns the path of a member's table within that of the group. */
    String formatKeyPath(int replicaId) {
        return isLearner(replicaId) ? "learners[" + (replicaId - replicas.size()) + "]" : "replicas[" + replicaId + "]";
    }

    GroupConfiguration mapAddresses(UnaryOperator<Address> mapper) {
        return new GroupConfiguration(
                id,
                replicas.stream().map(replica -> replica.mapAddresses(mapper)).toList(),
                learners.stream().map(learner -> learner.mapAddresses(mapper)).toList(),
                fencedAddresses);
    }
}
