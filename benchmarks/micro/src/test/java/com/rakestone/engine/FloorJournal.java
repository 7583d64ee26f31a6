package com.rakestone.engine;

import java.util.SplittableRandom;

/** The entries of {@link StateMachineFloor}: a header with the type, account and symbol, and three more words. */
final class FloorJournal {
    static final int NEW = 0;
    static final int CANCEL = 1;

    /** A request's type plus this is the type of its answer. */
    static final int ACCEPTED = 2;

    static final int CANCELED = CANCEL + ACCEPTED;
    static final int ORDER_ID = 1;
    static final int QUANTITY = 2;
    static final int PRICE = 3;
    static final int ENTRY_WORDS = 4;
    static final int ACCOUNT_COUNT = 60;
    static final int SYMBOL_COUNT = 3000;

    private static final int REQUESTS_PER_ROUND = 200;
    private static final int ROUND_COUNT = 40_000;

    private FloorJournal() {}

    static int getType(long header) {
        return (byte) header;
    }

    static int getAccount(long header) {
        return (byte) (header >>> Byte.SIZE);
    }

    static int getSymbol(long header) {
        return (int) (header >>> Short.SIZE);
    }

    /** Rounds of requests alternate with their answers. A cancel chooses uniformly among the working orders. */
    static long[] generateEntries(int workingOrderCount) {
        SplittableRandom random = new SplittableRandom(1);
        int roundWords = REQUESTS_PER_ROUND * ENTRY_WORDS;
        long[] entries = new long[2 * ROUND_COUNT * roundWords];
        long[] lastIds = new long[ACCOUNT_COUNT];
        int[] workingEntries = new int[workingOrderCount + 1];
        int workingCount = 0;
        for (int request = 0; request < ROUND_COUNT * REQUESTS_PER_ROUND; request++) {
            int entry = request * ENTRY_WORDS + request / REQUESTS_PER_ROUND * roundWords;
            if (workingCount > workingOrderCount) {
                int index = random.nextInt(workingCount);
                System.arraycopy(entries, workingEntries[index], entries, entry, ENTRY_WORDS);
                entries[entry] += CANCEL;
                lastIds[getAccount(entries[entry])]++;
                workingEntries[index] = workingEntries[--workingCount];
            } else {
                int account = drawSkewed(random, ACCOUNT_COUNT);
                entries[entry] = NEW | account << Byte.SIZE | drawSkewed(random, SYMBOL_COUNT) << Short.SIZE;
                entries[entry + ORDER_ID] = ++lastIds[account];
                entries[entry + QUANTITY] = 100;
                entries[entry + PRICE] = SyntheticLoad.PRICE;
                workingEntries[workingCount++] = entry;
            }
            System.arraycopy(entries, entry, entries, entry + roundWords, ENTRY_WORDS);
            entries[entry + roundWords] += ACCEPTED;
        }
        return entries;
    }

    private static int drawSkewed(SplittableRandom random, int bound) {
        return (int) (bound * Math.pow(random.nextDouble(), 3));
    }
}
