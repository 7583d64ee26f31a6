package com.rakestone.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class ChildProcessTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** Starts a child, pauses it, prints its ID and blocks. */
    public static void main(String[] arguments) throws InterruptedException {
        ChildProcess child = startSleep();
        child.pause();
        System.out.println(child.getProcess().pid());
        child.getProcess().waitFor();
    }

    @Test
    void childCanBePausedAndResumed() {
        try (ChildProcess child = startSleep()) {
            child.pause();
            awaitState(child.getProcess().pid(), "T");
            child.resume();
            awaitState(child.getProcess().pid(), "S");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pausedChildEndsWithParent(boolean isParentKilled) throws IOException {
        List<String> command = JavaCommand.build(List.of(), ChildProcessTest.class.getName(), List.of());
        try (ChildProcess parent = ChildProcess.start(new ProcessBuilder(command))) {
            long childPid = Long.parseLong(parent.getProcess().inputReader().readLine());
            awaitState(childPid, "T");

            if (isParentKilled) {
                parent.kill();
            } else {
                parent.terminate();
            }

            awaitState(childPid, "Z");
        }
    }

    private static ChildProcess startSleep() {
        return ChildProcess.start(new ProcessBuilder("sleep", "120"));
    }

    private static void awaitState(long pid, String expectedState) {
        await().atMost(TIMEOUT).untilAsserted(() -> assertThat(readState(pid)).isEqualTo(expectedState));
    }

    /** Returns the state letter of a process. One that has been reaped counts as a zombie. */
    private static String readState(long pid) {
        try {
            return Files.readString(Path.of("/proc/" + pid + "/stat")).split(" ", -1)[2];
        } catch (IOException reaped) {
            return "Z";
        }
    }
}
