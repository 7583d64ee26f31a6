package com.rakestone.transport.boringssl;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.rakestone.transport.Listener;
import com.rakestone.transport.Network;
import com.rakestone.transport.Poller;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;

/** Records the last write of its outbound sockets, and can invert one byte of the next. */
final class CorruptingNetwork implements Network {
    /** -1 for none. */
    int corruptedByteIndex = -1;

    String lastWrite = "";

    private final Network delegate;

    CorruptingNetwork(Network delegate) {
        this.delegate = delegate;
    }

    @Override
    public Poller createPoller() {
        return delegate.createPoller();
    }

    @Override
    public Listener listen(InetSocketAddress address, Poller poller) {
        return delegate.listen(address, poller);
    }

    @Override
    public Socket connect(InetSocketAddress address) throws IOException {
        Socket socket = delegate.connect(address);
        return (Socket) Proxy.newProxyInstance(
                Socket.class.getClassLoader(), new Class<?>[] {Socket.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("write")) {
                        onWrite((ByteBuffer) arguments[0]);
                    }
                    try {
                        return method.invoke(socket, arguments);
                    } catch (InvocationTargetException failure) {
                        throw failure.getCause();
                    }
                });
    }

    private void onWrite(ByteBuffer source) {
        if (corruptedByteIndex >= 0) {
            int offset = source.position() + corruptedByteIndex;
            source.put(offset, (byte) ~source.get(offset));
            corruptedByteIndex = -1;
        }
        lastWrite = ISO_8859_1.decode(source.duplicate()).toString();
    }
}
