# Running in containers

## Problem

A gateway that was process 1 of a PID namespace survived its watchdog's SIGKILL, which the kernel discards, and the log reported a kill. A frozen FIX primary then
cost 2.6 s instead of 0.4 s. There was no image or manifest, and a default StatefulSet would never start a new group.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Killing process 1 | The launcher stays as process 1, and runs the JVM as its child. A JVM that is process 1 refuses to start a watchdog. | An init program in the image: it helps no other image. `reboot(2)` or `cgroup.kill`: they need privileges. SIGCONT: it ends only a SIGSTOP. |
| The log | One line before the signal, and "killed" only after the exit was seen | One line afterwards: the container ends with the JVM, and can end the watchdog before it writes. |
| Formatting | The entry point formats an empty volume until a time in a ConfigMap. | Always: a replica that lost its volume would not count as faulty. A flag: it would be left set. Jobs: finished pods have no anti-affinity, so two local volumes could share a node. |
| The sync marker | The node's `/dev/shm` | An `emptyDir`: each new pod would need both peers. It remains the choice for volumes that move. |
| A full tmpfs | Write the marker's page before mapping it, and start without a marker if that fails. | Exit: the replica can still recover from its peers. |

## Tests

`tools/check-container` passed with the real entry point and `cluster.toml`, TLS, an unprivileged user and a read-only installation: the first start, the probes,
a frozen primary, SIGTERM, a new pod while a peer is down, and an empty volume.

Not tested: building the image, and everything that Kubernetes itself does with the manifest, including its schema. No container engine or cluster was available.
