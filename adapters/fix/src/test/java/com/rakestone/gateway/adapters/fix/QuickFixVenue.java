package com.rakestone.gateway.adapters.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.DefaultSessionFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.Responder;
import quickfix.SLF4JLogFactory;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;

/** A stock QuickFIX/J acceptor's session, with dictionary validation, joined to the codec without a socket. */
final class QuickFixVenue extends ApplicationAdapter implements Responder, AutoCloseable {
    /** What the venue has sent, as the decoder has read it. */
    final List<InboundType> answers = new ArrayList<>();

    private final MessageEncoder encoder;
    private final MessageDecoder decoder;
    private final Session session;
    private Message acceptedMessage;
    private String lastAnswer = "";

    QuickFixVenue(SessionProfile profile) throws ConfigError {
        encoder = new MessageEncoder(1, profile, new AnswerTexts());
        decoder = new MessageDecoder(profile, new AnswerTexts());
        SessionSettings settings = new SessionSettings();
        settings.setString(SessionFactory.SETTING_CONNECTION_TYPE, SessionFactory.ACCEPTOR_CONNECTION_TYPE);
        settings.setBool(Session.SETTING_NON_STOP_SESSION, true);
        settings.setBool(Session.SETTING_CHECK_LATENCY, false);
        settings.setBool(Session.SETTING_VALIDATE_USER_DEFINED_FIELDS, false);
        settings.setString(Session.SETTING_DEFAULT_APPL_VER_ID, "FIX.5.0SP2");
        session = new DefaultSessionFactory(
                        this, new MemoryStoreFactory(), new SLF4JLogFactory(settings), new DefaultMessageFactory())
                .create(
                        new SessionID(
                                profile.venue().getBeginString(),
                                profile.venue().targetCompId(),
                                profile.senderCompId()),
                        settings);
        session.setResponder(this);
    }

    /** Returns the Logon as the venue's application gets it. */
    Message logOn() throws Exception {
        OutboundMessage logon = new OutboundMessage();
        logon.reset(OutboundMessage.Type.LOGON, 1, 0, 0, false);
        return sendMessage(logon);
    }

    /** Returns the message as the venue's application gets it, and throws if the session has refused it. */
    Message sendMessage(OutboundMessage message) throws Exception {
        ByteBuffer output = ByteBuffer.allocate(MessageEncoder.MAX_MESSAGE_LENGTH);
        encoder.encodeMessage(message, CodecFixture.REFERENCE_DATA, CodecFixture.WALL_CLOCK_NS + 123_456, output);
        String text = ISO_8859_1.decode(output.flip()).toString();
        acceptedMessage = null;
        session.setNextTargetMsgSeqNum((int) message.getSequenceNumber());
        session.next(MessageUtils.parse(session, text));
        if (acceptedMessage == null) {
            throw new AssertionError("QuickFIX/J has answered " + text + " with " + lastAnswer);
        }
        return acceptedMessage;
    }

    /** The venue sends an ExecutionReport with {@code fields}, which are separated by vertical bars. */
    void sendReport(String fields) {
        Message report = new Message();
        report.getHeader().setString(35, "8");
        for (String field : CodecFixture.expandIds(fields).split("\\|", -1)) {
            String[] parts = field.split("=", 2);
            report.setString(Integer.parseInt(parts[0]), parts[1]);
        }
        session.send(report);
    }

    @Override
    public void fromAdmin(Message message, SessionID sessionId) {
        acceptedMessage = message;
    }

    @Override
    public void fromApp(Message message, SessionID sessionId) {
        acceptedMessage = message;
    }

    @Override
    public boolean send(String text) {
        lastAnswer = text;
        InboundMessage message = decoder.decodeMessage(CodecFixture.toBuffer(text), CodecFixture.REFERENCE_DATA);
        return answers.add(message.type);
    }

    @Override
    public void disconnect() {}

    @Override
    public String getRemoteAddress() {
        return "test";
    }

    @Override
    public void close() throws IOException {
        session.close();
    }
}
