package com.rakestone.acceptor;

import com.rakestone.config.FixClientSettings;
import com.rakestone.fix.Framing;
import com.rakestone.fix.TagSet;
import java.util.Arrays;
import java.util.BitSet;

/** Checks which tags a message has, their order, and its repeating groups. It ignores user-defined tags. */
final class TagChecker {
    private static final int MIN_USER_DEFINED_TAG = 5000;
    private static final int MAX_GROUP_DEPTH = 4;

    // The sections of a message, in their order.
    private static final int HEADER = 0;
    private static final int BODY = 1;
    private static final int TRAILER = 2;

    private static final class OpenGroup {
        int countTag;
        int[] members = {};
        int statedCount;
        int entryCount;
        int lastMemberIndex;
    }

    private final Dictionary dictionary;
    private final boolean ignoresUndefinedTags;
    private final BitSet seenTags = new BitSet();
    private final OpenGroup[] groups = new OpenGroup[MAX_GROUP_DEPTH];
    private int depth;
    private int lastSection;

    TagChecker(FixClientSettings settings) {
        dictionary = Dictionary.getDictionary(settings.beginString());
        ignoresUndefinedTags = settings.ignoreUndefinedTags();
        Arrays.setAll(groups, index -> new OpenGroup());
    }

    /** Every field of the body must have the format TAG=VALUE. */
    void checkBody(char messageType, byte[] bytes, int startOffset, int endOffset) throws MessageRejection {
        BitSet bodyTags = dictionary.getBodyTags(messageType);
        seenTags.clear();
        depth = 0;
        lastSection = HEADER;
        int dataLength = 0;
        for (int offset = startOffset; offset < endOffset; offset++) {
            int tag = 0;
            while (bytes[offset] != '=') {
                tag = 10 * tag + bytes[offset++] - '0';
            }
            int valueOffset = ++offset;
            offset += dataLength > 0 && TagSet.isDataTag(tag) ? Math.min(dataLength, endOffset - 1 - offset) : 0;
            while (bytes[offset] != Framing.SEPARATOR) {
                offset++;
            }
            if (offset == valueOffset) {
                throw createRejection(Fix.TAG_WITHOUT_VALUE, tag, "has no value");
            }
            dataLength = TagSet.isDataLengthTag(tag) ? parseCount(tag, bytes, valueOffset, offset) : 0;
            int[] members = checkTag(tag, bodyTags) ? dictionary.findGroupMembers(tag) : null;
            if (members != null) {
                OpenGroup group = groups[depth++];
                group.countTag = tag;
                group.members = members;
                group.statedCount = parseCount(tag, bytes, valueOffset, offset);
                group.entryCount = 0;
            }
        }
        closeGroups(0);
    }

    /** Returns false if the tag is ignored. */
    private boolean checkTag(int tag, BitSet bodyTags) throws MessageRejection {
        for (int level = depth - 1; level >= 0; level--) {
            int memberIndex = findMember(groups[level].members, tag);
            if (memberIndex >= 0) {
                closeGroups(level + 1);
                addMember(groups[level], memberIndex);
                return true;
            }
        }
        int section;
        if (bodyTags.get(tag)) {
            section = BODY;
        } else if (dictionary.headerTags.get(tag)) {
            section = HEADER;
        } else if (dictionary.trailerTags.get(tag)) {
            section = TRAILER;
        } else if (tag >= MIN_USER_DEFINED_TAG || ignoresUndefinedTags) {
            return false;
        } else {
            throw dictionary.definedTags.get(tag)
                    ? createRejection(Fix.TAG_NOT_DEFINED_FOR_TYPE, tag, "is not defined for this message type")
                    : createRejection(Fix.INVALID_TAG_NUMBER, tag, "is not defined in this version of FIX");
        }
        closeGroups(0);
        if (seenTags.get(tag)) {
            throw createRejection(Fix.REPEATED_TAG, tag, "appears more than once");
        } else if (section < lastSection) {
            throw createRejection(Fix.TAG_OUT_OF_ORDER, tag, "breaks the order of header, body and trailer");
        }
        seenTags.set(tag);
        lastSection = section;
        return true;
    }

    /** Each entry starts with the group's first tag. */
    private static void addMember(OpenGroup group, int memberIndex) throws MessageRejection {
        if (memberIndex == 0) {
            group.entryCount++;
        } else if (group.entryCount == 0 || memberIndex <= group.lastMemberIndex) {
            throw createRejection(
                    Fix.GROUP_OUT_OF_ORDER, group.members[memberIndex], "is out of order in group " + group.countTag);
        }
        group.lastMemberIndex = memberIndex;
    }

    private void closeGroups(int newDepth) throws MessageRejection {
        while (depth > newDepth) {
            OpenGroup group = groups[--depth];
            if (group.entryCount != group.statedCount) {
                throw createRejection(
                        Fix.INCORRECT_GROUP_COUNT,
                        group.countTag,
                        "is " + group.statedCount + ", but its group has " + group.entryCount + " entries");
            }
        }
    }

    private static int findMember(int[] members, int tag) {
        int index = members.length - 1;
        while (index >= 0 && members[index] != tag) {
            index--;
        }
        return index;
    }

    private static int parseCount(int tag, byte[] bytes, int startOffset, int endOffset) throws MessageRejection {
        int count = 0;
        for (int offset = startOffset; offset < endOffset; offset++) {
            count = 10 * count + bytes[offset] - '0';
            if (bytes[offset] < '0' || bytes[offset] > '9' || count > Framing.MAX_BODY_LENGTH) {
                throw createRejection(
                        Fix.INCORRECT_DATA_FORMAT, tag, "must be a whole number up to " + Framing.MAX_BODY_LENGTH);
            }
        }
        return count;
    }

    private static MessageRejection createRejection(int reasonCode, int tag, String problem) {
        return new MessageRejection(reasonCode, tag, "tag " + tag + " " + problem);
    }
}
