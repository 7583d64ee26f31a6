package com.rakestone.acceptor;

import org.agrona.collections.IntArrayList;

/** An unbounded array of {@link Arena} addresses, whose pages are allocated in that arena when first written. */
final class AddressArray {
    private static final int PAGE_LENGTH = 1024;

    private final Arena arena;
    private final IntArrayList pages = new IntArrayList();

    AddressArray(Arena arena) {
        this.arena = arena;
    }

    int getAddress(int index) {
        int page = index / PAGE_LENGTH < pages.size() ? pages.getInt(index / PAGE_LENGTH) : Arena.NONE;
        return page == Arena.NONE ? Arena.NONE : arena.getInt(page, index % PAGE_LENGTH * Integer.BYTES);
    }

    void setAddress(int index, int address) {
        int pageIndex = index / PAGE_LENGTH;
        while (pages.size() <= pageIndex) {
            pages.addInt(Arena.NONE);
        }
        if (pages.getInt(pageIndex) == Arena.NONE) {
            pages.setInt(pageIndex, arena.allocate(PAGE_LENGTH * Integer.BYTES));
        }
        arena.putInt(pages.getInt(pageIndex), index % PAGE_LENGTH * Integer.BYTES, address);
    }
}
