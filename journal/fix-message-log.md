# The raw FIX log copies reads and writes, and may lose them

The journal keeps only decoded fields. A venue's certification and every dispute need the messages as they were sent.

## Options

| | Verdict |
|---|---|
| Journal the messages | Complete and replicated, but seven times the entry bytes of a request with the simulated protocol, on the path of every sync |
| Rebuild them from the journal | It shows what this build would send, not what was sent, and no field that the decoder skips |
| Log each message in the codec | A queue operation for each message. It misses garbled and oversized input, and logs bytes that a full socket never took. |
| **Copy each read and write to a queue** | One copy for a batch, after TLS and before any parser. Another thread splits, masks and writes. |

A full queue or disk discards messages and leaves a `LOST` line. Waiting would let a log's disk stop cancels.

## Cost

Three runs on a busy Xeon with JDK 25, with the messages of `FixCodecBenchmark`, in ns for a request and its report:

| Messages in each read and write | The session's thread | The log's thread |
|---|---|---|
| 1 | 308; 282; 395 | 1,255; 1,207; 1,893 |
| 16 | 85; 90; 106 | 1,645; 1,611; 2,257 |

So the log keeps up with 450,000 to 800,000 requests/s, into the page cache. Both threads together allocated under one byte a request.
Without a log, the cost is one test of a null reference in each read and write.

A request took about 520 bytes in `bench`, which would be 100 MB/s at 200,000 requests/s. Writing that beside the journal is expected to delay its syncs, so the log is off by default.
That delay was not measured. Three pairs of `bench` runs at 10,000 requests/s on three CPUs all exceeded the one-second limit, with and without the log, and showed no difference.

## Credentials

The log's thread masks them, so they pass through the queue, as they do through the send buffer. Three cases needed more than a list of tags:

- After a loss, the next bytes can start inside a password, without its tag. The splitter skips to the next message.
- BodyLength and CheckSum reveal a masked value's length and the sum of its bytes, so they are masked with it.
- A venue's Logout can quote the password.

Requests and reports skip the masking, which uses regular expressions and allocates.
