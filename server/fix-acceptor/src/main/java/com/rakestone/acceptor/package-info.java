/**
 * The FIX acceptor for strategies. It is a client of its own group. Whatever numbers a message is first committed as a
 * {@link com.rakestone.acceptor.Note} among the strategy's events, and every replica derives the same messages from those
 * events. See journal/inbound-fix.md.
 */
package com.rakestone.acceptor;
