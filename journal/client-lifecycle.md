# Closing, signals, forks and host names in the clients

Figures come from a 32-core machine that was busy with other work.

## Close

Both clients dropped a request that was queued after the last poll, such as a final cancel-all. One last write is not enough: the group may be
between primaries, and closing a socket with unread data resets it. So `close` waits up to 5 s for the answers and reports the rest. It warns
instead of throwing, because it often runs while another exception propagates.

The Java listener is not called during that wait, since the listener itself may be the caller. The resume point therefore stops where the
delivery stopped.

## Signals in Python

A handler runs between two bytecodes. When it raised inside `poll`, bytes were read but not processed, or sent but not removed from the buffer.

| Option | Result |
|---|---|
| Block signals with `pthread_sigmask` | Rejected: any other thread then receives the signal, and the main thread still runs the handler. |
| Detect the interruption and reconnect | Designed first, not built. The disconnect can trigger cancel-on-disconnect, and a handler that calls the client and returns resumes code whose connections are gone. |
| Replace the handlers during each update, and run them afterwards | Chosen. A handler sees a consistent client, and may raise or call it. |

The replacement costs 1.4 µs per request and per poll with one handler installed. In three alternating runs, a saturated client reached 66,000,
89,000 and 75,000 requests/s before the change, and 73,000, 63,000 and 64,000 after it. It covers the seven signals that programs commonly handle.
Any other exception inside an I/O step terminates the client with its cause. Restoring a handler also replaces a handler that a native library
has chained in front of Python's for that signal.

The test raises a real signal at every call inside the package in turn. It showed that an exception in the finalizer of an abandoned generator
expression is discarded, which would lose a Ctrl-C, so `flush` uses a plain loop.

## Forks

A check of the process ID would leave the child holding the parent's sockets. An at-fork hook closes the child's descriptors instead. It closes the
selector first: the epoll instance is shared, so unregistering a socket in the child would remove it for the parent.

## Host names

The JVM cached an address for 30 s, so a gateway reached a moved venue after 28 s. With a cache of 1 s it took 0.3 s in one run. Java 17 has no
lookup that bypasses the cache, and reads the setting once, so a program that resolves a name before it creates a client must set it itself.

Using the next address in each attempt is enough for the Python client, but `status` makes only one attempt. A Java attempt therefore starts all
addresses within 200 ms and takes the first that connects. A failed handshake rotates the order, for an address at which another service listens.
