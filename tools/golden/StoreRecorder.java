import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.EventStoreCapture;
import com.rakestone.eventstore.EventStoreContext;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.storage.disk.FileSystemDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;

/**
 * Writes the event store that GoldenStoreTest reads into a directory. Run this source file with a release's jars on the
 * class path, then zip the directory.
 */
public final class StoreRecorder {
    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        FileSystemDisk disk = FileSystemDisk.create(directory);
        EventStoreOptions options = new EventStoreOptions(4096, 16, 2, 16, 16, 1024);
        EventStore store = EventStore.openEmpty(new EventStoreContext(disk, disk::delete, System::nanoTime, options));
        store.startDay(2027_01_08);
        Random random = new Random(1);
        Event event = new Event();
        for (long sequence = 1; sequence <= 1600; sequence++) {
            if (sequence % 2 == 1) {
                event.reset(EventType.ACKED, random.nextLong() >>> 1);
            } else {
                event.reset(EventType.FILLED, event.clientOrderId).quantity = 300;
            }
            event.sequence = sequence;
            event.journalIndex = 3 * sequence;
            store.append(1, event, sequence);
        }
        EventStoreCapture capture = store.capture();
        while (!capture.isWritten()) {
            store.getAgent().doWork();
        }
        Files.write(directory.resolve("state"), capture.getState());
    }
}
