package com.rakestone.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExtraFieldsTest {
    @ParameterizedTest
    @CsvSource({
        "58=a|453=2|448=A|452=3|448=B|802=1|523=x|803=4|447=D|9001=1|9001=2, true",
        "453=2|448=A|802=1|523=x|448=B|802=1|523=y|2593=1|2594=2|2595=Y, true",
        "453=2|448=A, false",
        "453=1|448=A|448=B, false",
        "453=1|452=3|448=A, false",
        "453=0, false",
        "453=x|448=A, false",
        "453=4294967297|448=A, false",
        "448=A, false",
        "453=1|448=A|58=a|452=3, false",
        "453=1|448=A|453=1|448=B, false",
        "453=1|448=A|802=2|523=x, false",
        "802=1|523=x, false",
        "58=a|58=b, false"
    })
    void groupsMustBeWholeAndOtherTagsUnique(String text, boolean isValid) {
        ExtraFields fields = new ExtraFields();
        for (String field : text.split("\\|", -1)) {
            fields.addField(Integer.parseInt(field.split("=", 2)[0]), field.split("=", 2)[1]);
        }
        assertThat(fields).hasToString(text);
        assertThat(fields.findProblem() == null).isEqualTo(isValid);
    }

    @Test
    void valueCannotStartAnotherField() {
        assertThatIllegalArgumentException().isThrownBy(() -> new ExtraFields().addField(58, "a\u000138=9"));

        byte[] bytes = new ExtraFields().addField(58, "a?38=9").getBytes();
        bytes[4] = 1;
        assertThat(new ExtraFields().setBytes(bytes, 0, 9).findProblem()).isNotNull();
    }

    @Test
    void fieldThatDoesNotFitChangesNothing() {
        ExtraFields fields = new ExtraFields().addField(58, "a".repeat(249));
        assertThatIllegalArgumentException().isThrownBy(() -> fields.addField(9001, "ab"));
        assertThat(fields.addField(9001, "a").getLength()).isEqualTo(ExtraFields.MAX_LENGTH);
        assertThat(fields.findProblem()).isNull();
    }

    @Test
    void corruptedBytesAreValidOnlyIfTheyAreWhatTheirTextEncodes() {
        Random random = new Random(1);
        ExtraFields valid = new ExtraFields().addField(9001, "a".repeat(120)).addField(9002, "b".repeat(130));
        for (int count = 0; count < 5_000; count++) {
            byte[] bytes = valid.getBytes().clone();
            bytes[random.nextBoolean() ? 2 : random.nextInt(bytes.length)] = (byte) random.nextInt();
            ExtraFields fields = new ExtraFields().setBytes(bytes, 0, random.nextBoolean() ? 256 : random.nextInt(257));
            assertThat(fields.findProblem() != null || fields.toString().matches("(\\d+=[ -{}~]+\\|?)*"))
                    .as("%s", fields)
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 1, 10, 11, 18, 38, 40, 44, 48, 50, 54, 55, 59, 99, 152, 354, 389, 555, 4999, 65_536})
    void operatorCannotPermitATagThatDefinesTheOrder(int tag) {
        assertThat(ExtraFields.isPermissibleTag(tag)).isFalse();
    }
}
