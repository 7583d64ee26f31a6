package com.rakestone.engine.table;

/**
 * A bit field of a row. A 64-bit column is signed, and narrower ones are unsigned. It is a record so that the JIT
 * compiler folds the components of a constant column into the access.
 */
public record Column(int word, int shift, long mask) {
    long extractValue(long bits) {
        return (bits >>> shift) & mask;
    }

    long insertValue(long bits, long value) {
        return (bits & ~(mask << shift)) | ((value & mask) << shift);
    }
}
