package com.rakestone.acceptor;

import java.util.Arrays;

/** Turns the names of an order into strings, and allocates only for one that is not cached. */
final class NameCache {
    private static final int SLOT_COUNT = 16_384;

    private final String[] names = new String[SLOT_COUNT];

    NameCache() {
        Arrays.fill(names, "");
    }

    String getName(CharSequence text) {
        int hash = 0;
        for (int index = 0; index < text.length(); index++) {
            hash = 131 * hash + text.charAt(index);
        }
        int slot = hash & (SLOT_COUNT - 1);
        if (!names[slot].contentEquals(text)) {
            names[slot] = text.toString();
        }
        return names[slot];
    }
}
