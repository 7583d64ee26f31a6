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

/** Writes the event store of GoldenStoreTest into the directory that its argument names. It runs on a released build. */
public final class StoreRecorder {
    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        FileSystemDisk disk = FileSystemDisk.create(directory);
        EventStoreOptions options = new EventStoreOptions(4096, 16, 2, 16, 16, 1024);
        EventStore store = EventStore.openEmpty(new EventStoreContext(disk, disk::delete, System::nanoTime, options));
        store.startDay(2027_01_07);
        appendEvents(store, 200);
        store.retainDay();
        store.startDay(2027_01_08);
        appendEvents(store, 1600);
        EventStoreCapture capture = store.capture();
        while (!capture.isWritten()) {
            store.getAgent().doWork();
        }
        Files.write(directory.resolve("state"), capture.getState());
        System.out.println("event hash: " + store.getEventHash());
    }

    private static void appendEvents(EventStore store, int eventCount) {
        Random random = new Random(1);
        Event event = new Event();
        for (long sequence = 1; sequence <= eventCount; sequence++) {
            if (sequence % 2 == 1) {
                event.reset(EventType.ACKED, random.nextLong() >>> 1);
            } else {
                event.reset(EventType.FILLED, event.clientOrderId).quantity = 300;
            }
            event.sequence = sequence;
            event.journalIndex = 3 * sequence;
            store.append(1, event, sequence);
        }
    }
}
