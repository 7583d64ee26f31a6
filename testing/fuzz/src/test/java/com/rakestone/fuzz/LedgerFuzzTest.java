package com.rakestone.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.storage.disk.Checksum;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.venue.ledger.InvalidLedgerException;
import com.rakestone.venue.ledger.Ledger;
import com.rakestone.venue.ledger.LedgerHeader;
import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.provider.MethodSource;

/** A ledger is an input of {@code reconcile}, so even a block with a valid checksum is untrusted. */
class LedgerFuzzTest {
    private static final String FILE_NAME =
            LedgerReader.getLedgerPath(Path.of("")).toString();
    private static final int BLOCK_HEADER_LENGTH = 12;
    private static final byte[] EMPTY_LEDGER = writeLedger(ledger -> {});

    static Stream<byte[]> createBlockBodies() {
        byte[] file = writeLedger(ledger -> {
            ledger.internSymbol("AAA");
            ledger.internAccount(new UnsafeBuffer(new byte[Names.LENGTH]), 0);
            Stream.of(LedgerRowType.values())
                    .forEach(type -> ledger.appendRow(new LedgerRow().setType(type, Reason.NONE)));
        });
        return Stream.of(Arrays.copyOfRange(file, EMPTY_LEDGER.length + BLOCK_HEADER_LENGTH, file.length), file);
    }

    @MethodSource("createBlockBodies")
    @FuzzTest
    void ledgerYieldsUsableRowsOrIsRefused(byte[] data) {
        ByteBuffer sealedFile = ByteBuffer.allocate(EMPTY_LEDGER.length + BLOCK_HEADER_LENGTH + data.length)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(EMPTY_LEDGER)
                .putInt(data.length)
                .putInt(~data.length)
                .putInt(new Checksum().compute(new UnsafeBuffer(data), 0, data.length))
                .put(data);
        for (byte[] file : List.of(data, sealedFile.array())) {
            ExpectedFailures.allowFailure(InvalidLedgerException.class, () -> verifyRows(file));
        }
    }

    private static void verifyRows(byte[] file) {
        try (LedgerReader reader = LedgerReader.open(MemoryFiles.createDisk(FILE_NAME, file))) {
            for (LedgerRow row = reader.readRow(); row != null; row = reader.readRow()) {
                assertThat(row.getType()).isNotNull();
                assertThat(row.getSessionId()).isBetween(0, 0xFFFF);
                assertThat(row.getAccountId())
                        .isBetween(
                                LedgerRow.NO_NAME, reader.getNames().accounts().size() - 1);
                assertThat(row.getSymbolId())
                        .isBetween(
                                LedgerRow.NO_NAME, reader.getNames().symbols().size() - 1);
            }
        }
    }

    private static byte[] writeLedger(Consumer<Ledger> writer) {
        Disk disk = new MemoryDisk();
        try (Ledger ledger = new Ledger(disk, new LedgerHeader(1, 1, "ALPHA"), 1024)) {
            ledger.recover(row -> {});
            writer.accept(ledger);
            ledger.commit();
        }
        return MemoryFiles.readFile(disk, FILE_NAME);
    }
}
