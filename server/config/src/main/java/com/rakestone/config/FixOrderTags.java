package com.rakestone.config;

import static com.rakestone.protocol.ExtraFields.isPartyTag;

import com.rakestone.protocol.OrderInstructions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A venue's {@code order_tags}, split at their Parties group.
 *
 * @param parties the entries of that group, without its count. Each starts with its PartyID.
 */
public record FixOrderTags(List<FixField> leadingFields, List<List<FixField>> parties, List<FixField> trailingFields) {
    public static final int NO_PARTY_IDS = 453;

    private static final int PARTY_ID = 448;
    private static final int NO_PARTY_SUB_IDS = 802;
    private static final int PARTY_SUB_ID = 523;

    /** Throws {@link IllegalArgumentException} if the group is malformed. It ends at the last party tag. */
    static FixOrderTags parse(List<String> orderTags) {
        List<FixField> fields = orderTags.stream().map(FixField::parse).toList();
        int countIndex = fields.stream().map(FixField::tag).toList().indexOf(NO_PARTY_IDS);
        if (countIndex < 0) {
            return new FixOrderTags(fields, List.of(), List.of());
        }
        int endIndex = fields.size();
        while (!isPartyTag(fields.get(endIndex - 1).tag())) {
            endIndex--;
        }
        List<FixField> members = fields.subList(countIndex + 1, endIndex);
        if (members.isEmpty()) {
            throw new IllegalArgumentException(
                    "no party, which starts with tag " + PARTY_ID + ", follows tag " + NO_PARTY_IDS);
        }
        requireCount(fields.get(countIndex).value(), NO_PARTY_IDS, PARTY_ID, members);
        return new FixOrderTags(
                fields.subList(0, countIndex), splitParties(members), fields.subList(endIndex, fields.size()));
    }

    /** Returns the order's tag that a value such as {@code {trader_tag}} stands for. */
    public static Optional<OrderInstructions.Field> findPlaceholder(FixField field) {
        return OrderInstructions.FIELDS.stream()
                .filter(tag -> !tag.isFlag() && field.value().equals("{" + tag.getColumnName() + "}"))
                .findFirst();
    }

    /** FIX 4.2 has no Parties group, so {@code hasPartiesGroup} is false if such a venue's tags define none. */
    void checkFields(boolean hasPartiesGroup) {
        List<FixField> constants = new ArrayList<>(leadingFields);
        constants.addAll(trailingFields);
        for (FixField field : constants) {
            if (hasPartiesGroup && isPartyTag(field.tag())) {
                throw new IllegalArgumentException(
                        "tag " + field.tag() + " must be in a Parties group, after its count in tag " + NO_PARTY_IDS);
            }
        }
        parties.forEach(party -> constants.addAll(party.subList(1, party.size())));
        for (FixField field : constants) {
            if (field.value().matches("\\{\\w+_tag}")) {
                throw new IllegalArgumentException(
                        field.tag() + "=" + field.value() + " has a placeholder, but is no PartyID of a Parties group");
            }
        }
    }

    private static List<List<FixField>> splitParties(List<FixField> members) {
        List<List<FixField>> parties = new ArrayList<>();
        for (FixField field : members) {
            if (field.tag() == PARTY_ID) {
                parties.add(new ArrayList<>());
            } else if (parties.isEmpty() || field.tag() == NO_PARTY_IDS) {
                throw new IllegalArgumentException(
                        "tag " + field.tag() + " is in no party: each starts with tag " + PARTY_ID);
            }
            parties.get(parties.size() - 1).add(field);
        }
        parties.forEach(FixOrderTags::checkParty);
        return parties;
    }

    private static void checkParty(List<FixField> party) {
        FixField id = party.get(0);
        if (id.value().matches("\\{.*}") && findPlaceholder(id).isEmpty()) {
            throw new IllegalArgumentException(
                    "placeholder " + id.value() + " is not {trader_tag}, {algorithm_tag} or {user_tag}");
        }
        String subIdCount = party.stream()
                .filter(field -> field.tag() == NO_PARTY_SUB_IDS)
                .map(FixField::value)
                .findFirst()
                .orElse("0");
        requireCount(subIdCount, NO_PARTY_SUB_IDS, PARTY_SUB_ID, party);
    }

    private static void requireCount(String count, int countTag, int firstTag, List<FixField> members) {
        long entryCount =
                members.stream().filter(field -> field.tag() == firstTag).count();
        if (!count.matches("0*" + entryCount)) {
            throw new IllegalArgumentException(
                    "tag " + countTag + " must be " + entryCount + ", the number of fields with tag " + firstTag);
        }
    }
}
