package com.rakestone.transport.memory;

import com.rakestone.transport.Listener;
import com.rakestone.transport.Socket;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

final class MemoryListener implements Listener {
    final String host;
    private final List<MemorySocket> backlog = new ArrayList<>();
    private boolean isOpen = true;

    MemoryListener(String host) {
        this.host = host;
    }

    @Override
    public @Nullable Socket accept() {
        for (int index = 0; index < backlog.size(); index++) {
            if (backlog.get(index).finishConnect()) {
                return backlog.remove(index);
            }
        }
        return null;
    }

    @Override
    public void close() {
        isOpen = false;
        backlog.forEach(MemorySocket::close);
        backlog.clear();
    }

    boolean isOpen() {
        return isOpen;
    }

    void enqueue(MemorySocket socket) {
        backlog.add(socket);
    }
}
