package com.rakestone.acceptor;

/** Hashes ClOrdIDs for this process's indexes. No message depends on a hash, because every match compares the text. */
@FunctionalInterface
interface IdHasher {
    int computeHash(CharSequence clientId);

    /** A client cannot choose colliding IDs without {@code seed}. */
    static IdHasher create(long seed) {
        return clientId -> {
            long hash = seed;
            for (int index = 0; index < clientId.length(); index++) {
                hash = (hash ^ (hash >>> Integer.SIZE) ^ clientId.charAt(index)) * 0x9E37_79B9_7F4A_7C15L;
            }
            return (int) (hash >>> Integer.SIZE);
        };
    }
}
