package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.AdminJson;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The result of one command, run in this JVM. */
record CommandRun(int exitCode, String output, String errors) {

    /** Splits {@code commandText} at spaces, and appends {@code moreArguments} unsplit. */
    static CommandRun execute(String commandText, Object... moreArguments) {
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        String[] arguments = Stream.concat(
                        Stream.of(commandText.split(" ", -1)),
                        Stream.of(moreArguments).map(Object::toString))
                .toArray(String[]::new);
        int exitCode = Rakestone.execute(arguments, new PrintWriter(output), new PrintWriter(errors));
        return new CommandRun(exitCode, output.toString(), errors.toString());
    }

    CommandRun expectExitCode(int expected) {
        assertThat(exitCode).as("exit code of %s", this).isEqualTo(expected);
        return this;
    }

    CommandRun expectDone() {
        return expectExitCode(ExitCodes.DONE);
    }

    CommandRun expectOutput(String... fragments) {
        assertContainsInOrder(output, fragments);
        return this;
    }

    /** AssertJ's containsSubsequence takes quadratic time: a minute for an audit export. */
    static void assertContainsInOrder(String text, String... fragments) {
        String remainder = text;
        for (String fragment : fragments) {
            assertThat(remainder).contains(fragment);
            remainder = remainder.substring(remainder.indexOf(fragment) + fragment.length());
        }
    }

    void expectRefusal(String... fragments) {
        expectExitCode(ExitCodes.REFUSED).expectOutput(fragments);
    }

    void expectErrorLine(int expectedExitCode, String fragment) {
        assertThat(expectExitCode(expectedExitCode).errors).contains(fragment).hasLineCount(1);
    }

    JsonNode getJson(String jsonPointer) {
        return AdminJson.MAPPER.readTree(output).requiredAt(jsonPointer);
    }
}
