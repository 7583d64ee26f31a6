package com.rakestone.bench.stage;

/** The consecutive stages of a request's critical path. benchmarks/bench/README.md defines where each one ends. */
enum PathStage {
    SEND_LAG,
    INGRESS,
    SEQUENCE,
    REPLICATE,
    WRITE_QUEUE,
    SYNC,
    ACKNOWLEDGE,
    COMMIT,
    APPLY_QUEUE,
    APPLY,
    EGRESS
}
