# An HTTP server that clients cannot block

The JDK's server reads a request and writes its response on a pool thread. Eight unfinished requests held all four threads, so `/livez`
failed and a supervisor would have restarted a healthy gateway. Its connection limit refuses new connections, which blocks a probe too.

| Option | Outcome |
|---|---|
| More threads, shorter timeouts | Not built: it only raises the number of connections needed. |
| Netty | Not built: keep-alive and pipelining would be our code. |
| Jetty's core server | Chosen: it parses and writes without holding a thread. |

A limit that stops accepting has the same flaw as before, so a listener closes the connection that has gone the longest without a response
instead, past 256 connections or 16 MiB of unsent bodies. Large bodies are formatted on a separate thread and shared for 200 ms.

Single runs on a busy shared machine, which are no speed claims:

| | JDK server | Jetty |
|---|---|---|
| `/livez` after 2,000 unfinished requests, timeout 1 s | 5 of 5 failed | 1 to 28 ms |
| `/livez` with 40 clients that pipeline scrapes and never read | 15 to 76 ms | 2 to 5 ms |
| From the process's start to the first `/livez`, three starts | 2.10, 0.89, 1.01 s | 1.57, 1.12, 1.18 s |

The server starts after the stages. Its port is bound before them: systemd retries a start that finds the port in use, and a replica that
joined and failed every 2 s could disturb its group.
