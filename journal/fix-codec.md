# The FIX codec works in words, where the bytes are

At 200,000 requests/s over FIX, the venue thread was saturated at 5 µs a request. Half of its time decoded reports, a character at a time, and 27% encoded requests.

## Method

`benchmarks/micro/run FixCodecBenchmark`: 4,096 requests and their reports, together 466 bytes a pair, for 3,000 symbols and 600 accounts, with IDs of 6 to 24 characters
and another order of fields in each report. The setup collects garbage once, because G1's write barrier is cheap only for young objects.

The machine was a shared Xeon, on which eight developers were building. Separate JMH runs of one version had medians from 2,204 to 3,493 ns, which hid every small change.
So each version of the benchmark was loaded in its own class loader of one JVM (JDK 25), and they took turns, 500 times. The figures are each run's fifth percentile,
in ns. The medians were 12 to 75% higher, and show the same order.

## Options

| | Encode / decode | Verdict |
|---|---|---|
| QuickFIX/J 2.3.1 | 4,748 / 4,720 | It allocates every field. It remains the tests' counterparty. |
| Artio 0.175 | 789 / 1,184; 738 / 735 without validation | Its codecs are generated from a dictionary, and our dialects are configuration. |
| Philadelphia 2.0.0 | 869 / 669 | The previous encoder used it. Only its tag constants remain. |
| A model for one message layout | 218 / 429 | The floor. It has no raw data, repeated tags, resends or order state, and IDs in hexadecimal. |

Those are medians from an earlier benchmark of the libraries on a busy Xeon, with other messages.

## What each change gained

| Change, each on top of the previous | Decode a report and write its entry | Encode a request |
|---|---|---|
| Before | 1,623; 1,598; 1,699 | 671; 721; 645 |
| Fields indexed in place, 64 bytes at a time; checksums, numbers and times in words; messages written directly into the send buffer, from templates and the name table's words | 1,064; 1,047; 1,086 | 231; 249; 219 |
| ClOrdIDs converted eight base-36 digits at a time | 862; 834; 895 | 230; 222; 204 |
| Each ID of a report parsed once, instead of up to five times | 772; 720; 802 | |
| References of `InboundMessage` stored once, instead of reset and set | 761; 749; 798 | |
| `InboundMessageCodec` copies the venue's IDs in words | 687; 692; 718 | |
| CompIDs compared in words | **681; 682; 712** | |

A request and its report cost 0.9 µs instead of 2.3 µs. The first step could not be divided, since the index, the views and the parsers share their layout.

| Share of the report's time | % |
|---|---|
| The index of the fields | 35 |
| Converting the 15 or so values, and selecting the type | 26 |
| `InboundMessageCodec` | 18 |
| Envelope and CheckSum | 12 |
| Header | 6 |

Without the entry, a report takes 530 ns. What remains above the model is work that it omits: checking every tag's format, the order's state, two IDs in base 36, and the time.
`SocketBuffers` copies each message between an array and direct memory. Both copies of a report's length take 5 ns, so they stay, and the codec needs no unchecked access.

One profile of a real venue thread has only 448 samples, from `bench` at 15,000 requests/s on three overloaded CPUs, where batches are short: the socket calls 30%, the poller 22%,
decoding 14%, encoding 5%, the rest of `SocketBuffers` 4% and `InboundMessageCodec` 2%. At such rates the system calls now cost more than the codec.

## Tried, and not kept

One run on each of JDK 25 and 17. With the kept code, encoding took 199 and 200 ns, and decoding without the entry 532 and 583.

| | Encode | Decode | Why not |
|---|---|---|---|
| No checksum at all, as a bound | 150; 150 | | |
| A running checksum, with precomputed sums of the header and the time | 175; 185 | | It saves 2% of a request. Every writer of a field would have to account for its bytes, and an omission garbles the message. |
| The JDK's `Adler32` intrinsic, whose low half is the sum of up to 256 bytes | 195; 194 | 514; 570 | 2% too, and it needs an object for each thread |
| 32 bytes in each iteration | 197; 198 | 516; 583 | No gain on JDK 17 |

Templates of accounts and symbols were not built. The name table already has each name as three padded words, and a copy in each session would multiply a million symbols by the sessions.

**Wrong guesses.** The write barriers were expected to cost 70 ns, and removing them gained nothing measurable. The checksum was expected to cost 10 ns, and costs 50.

## Two parsers

`ReceivedFields` takes only plain fields, and decides nothing for each one: an error is a bit that it tests at the end, and the first of repeated values is the minimum of their offsets.
Raw data, tags of over seven digits, malformed fields and messages above 128 KiB go to `BodyFilter`, which reads a byte at a time and reduces the body to plain fields.
Both use one `TagSet`, which removed the limit of 256 tags and a copy of 128 KiB in each session. Reading a tag outside the set throws, so that it cannot look absent.
The package `wire` has this layer, and knows no order, so an acceptor can share it.

## Checks

- Both codecs encoded 500,000 random messages, and decoded as many mutated ones. Eleven results differed, all decoded. A name with a NUL inside was truncated there before, and is invalid now.
- Reports in a message with over 256 tags used to lose their echoed header tags, which the filter's separate list lacked.
- `QuickFixAgreementTest` compares both directions with QuickFIX/J, and `WireFormatTest` the conversions with the JDK's. `FixDecoderFuzzTest` compares the two parsers.

## Dialects

The settings below cost a plain order nothing. Without and with their code, encoding took 268; 239; 237 and 251; 235; 242 ns, and decoding 812; 753; 738 and 824; 746; 735.

| Problem | Options | Chosen |
|---|---|---|
| A pass-through tag inside a repeating group | Infer the group from the tag; a key for each party; a placeholder in `order_tags` | The placeholder. The operator writes the group as the venue's manual shows it, and the count and delimiters are checked at the start. |
| Signed logons | A named scheme for each venue; a text template | The template. Of three published schemes that were read, each differs only in its fields, separator and encodings. A nonce field is not covered. |
| A spread's leg fills | Book them to their own symbols; ignore them | Ignore them. Risk reserved the spread, and booking both would count one trade twice. |
