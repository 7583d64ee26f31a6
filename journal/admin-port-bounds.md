# Bounds of the admin port

Each of 64 connections could buffer a message of 64 MiB, in an array that doubled, on a heap of 1,312 MiB. 48 unfinished messages for each replica
ended all three with an `OutOfMemoryError`, and a revoked view key could send them.

## Options

| Option | Result |
|---|---|
| Only a smaller message limit | 64 connections at a limit that fits a file of 262,144 rows still exceed the heap. |
| One permit for a long message; others wait | Needs a timeout, and each connection of a stalled client delays every other file by it. |
| Refuse new work at a shared limit | The client that filled the limit locks out the kill switch. |
| At a shared limit, close a connection of the key that uses the most | Chosen. It needs no timer, and a closed client retries with its command ID. |

The first three were rejected on these arguments, without being built. The same rule serves bytes, connections and, with the host in place of the
key, unfinished handshakes.

## Details

- A request counts until it is answered, and a reply until it is written. Otherwise a client could complete its messages, or never read.
- A waiting file or query of a closed connection is discarded, so reconnecting accumulates nothing. A kill is journaled even then.
- The earlier rule closed the longest idle connection. Among busy ones that is the command line client, between its role probe and its kill. Only
  the older half of a key's connections are candidates now.
- The channel kept the array of its last reply after sending it, on every idle connection.

`AdminLimitsTest` leaves 256 MiB of requests unfinished in a JVM with a heap of 64 MiB, and then sends a kill with the same key.

Among the handshakes of one host, [silent ones go first, and then a random one](bugs/flood-evicts-kill.md).
