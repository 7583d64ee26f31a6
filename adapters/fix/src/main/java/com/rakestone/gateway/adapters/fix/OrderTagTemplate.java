package com.rakestone.gateway.adapters.fix;

import com.rakestone.config.FixField;
import com.rakestone.config.FixOrderTags;
import com.rakestone.fix.MessageWriter;
import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.OrderInstructions;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A venue's {@code order_tags}, encoded for one type of request. A party whose ID the order lacks is omitted. */
final class OrderTagTemplate {
    /** With an {@code idSource}, {@code fields} follow the PartyID. Otherwise they are the whole party. */
    @SuppressWarnings("ArrayRecordComponent") // A party is never compared.
    private record Party(int idTag, OrderInstructions.@Nullable Field idSource, byte[] fields) {}

    private final byte[] leadingFields;
    private final Party[] parties;
    private final byte[] trailingFields;
    private final StringBuilder id = new StringBuilder();

    /** {@code isIncluded} selects among the tags outside the Parties group. */
    OrderTagTemplate(FixOrderTags tags, IntPredicate isIncluded) {
        leadingFields =
                FixField.encodeFields(tags.leadingFields().stream().filter(field -> isIncluded.test(field.tag())));
        parties = tags.parties().stream().map(OrderTagTemplate::createParty).toArray(Party[]::new);
        trailingFields =
                FixField.encodeFields(tags.trailingFields().stream().filter(field -> isIncluded.test(field.tag())));
    }

    /** {@code instructions} and {@code extraFields} are null for a request without any. Its own parties follow the venue's. */
    void putFields(MessageWriter writer, byte @Nullable [] instructions, @Nullable ExtraFields extraFields) {
        writer.putFields(leadingFields);
        if (parties.length > 0 || extraFields != null) {
            putParties(writer, instructions, extraFields == null ? 0 : extraFields.countParties());
            putExtraFields(writer, extraFields, true);
            writer.putFields(trailingFields);
            putExtraFields(writer, extraFields, false);
        }
    }

    /** Writes either the members of the Parties group, or the fields outside it. */
    private static void putExtraFields(MessageWriter writer, @Nullable ExtraFields fields, boolean selectsParties) {
        for (int offset = 0; fields != null && offset < fields.getLength(); offset = fields.getNextOffset(offset)) {
            int tag = fields.getTag(offset);
            if (ExtraFields.isPartyTag(tag) == selectsParties && tag != ExtraFields.NO_PARTY_IDS) {
                int valueLength = fields.getNextOffset(offset) - fields.getValueOffset(offset);
                int targetOffset = writer.startField(tag);
                System.arraycopy(
                        fields.getBytes(), fields.getValueOffset(offset), writer.getBytes(), targetOffset, valueLength);
                writer.endField(targetOffset + valueLength);
            }
        }
    }

    private void putParties(MessageWriter writer, byte @Nullable [] instructions, int extraPartyCount) {
        int partyCount = extraPartyCount;
        for (Party party : parties) {
            partyCount += trySelectParty(party, instructions) ? 1 : 0;
        }
        if (partyCount > 0) {
            writer.putCount(FixOrderTags.NO_PARTY_IDS, partyCount);
        }
        for (Party party : parties) {
            if (trySelectParty(party, instructions)) {
                if (party.idSource() != null) {
                    writer.putText(party.idTag(), id);
                }
                writer.putFields(party.fields());
            }
        }
    }

    /** Returns whether the order has this party, and leaves the order's tag for it in {@link #id}. */
    private boolean trySelectParty(Party party, byte @Nullable [] instructions) {
        id.setLength(0);
        if (party.idSource() != null && instructions != null) {
            party.idSource().appendText(instructions, id);
        }
        return party.idSource() == null || !id.isEmpty();
    }

    private static Party createParty(List<FixField> fields) {
        OrderInstructions.Field idSource =
                FixOrderTags.findPlaceholder(fields.get(0)).orElse(null);
        return new Party(
                fields.get(0).tag(),
                idSource,
                FixField.encodeFields(fields.stream().skip(idSource == null ? 0 : 1)));
    }
}
