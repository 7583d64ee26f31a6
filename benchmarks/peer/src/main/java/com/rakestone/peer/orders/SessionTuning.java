package com.rakestone.peer.orders;

/**
 * How sessions map to Aeron streams. A media driver coalesces the messages of one stream into datagrams, so fewer
 * streams need fewer system calls. See journal/peer-benchmark.md.
 *
 * @param exclusiveIngress whether each session has its own ingress publication; otherwise all share one
 * @param egressStreams the number of streams for all strategies; a session skips the others' messages in its stream
 * @param answerPollUs how long a strategy that does not spin parks while it awaits an answer
 */
public record SessionTuning(boolean exclusiveIngress, int egressStreams, int answerPollUs) {}
