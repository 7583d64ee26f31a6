<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
                   package="com.rakestone.protocol.sbe" id="1" version="0" byteOrder="littleEndian"
                   description="The keyed challenge that opens every connection. Frame types 240 to 255 are reserved for it.">
  <xi:include href="types.xml"/>
  <types>
    <type name="Nonce" primitiveType="uint8" length="16"/>
    <type name="Proof" primitiveType="uint8" length="32"/>
    <enum name="RefusalReason" encodingType="uint8">
      <validValue name="UNSUPPORTED_VERSION">1</validValue>
      <validValue name="WRONG_CLUSTER">2</validValue>
      <validValue name="NOT_AUTHORIZED">3</validValue>
      <validValue name="WRONG_KEY">4</validValue>
      <validValue name="MALFORMED_FRAME">5</validValue>
    </enum>
  </types>

  <!-- Initiator to acceptor. -->
  <sbe:message name="Hello" id="240">
    <field name="protocolVersion" id="1" type="uint16" description="The highest that the initiator speaks"/>
    <field name="clusterId" id="2" type="int64"/>
    <field name="role" id="3" type="Role"/>
    <field name="principalId" id="4" type="int32"/>
    <field name="keyGeneration" id="5" type="int32"/>
    <field name="nonce" id="6" type="Nonce"/>
  </sbe:message>

  <!-- Acceptor to initiator. -->
  <sbe:message name="Challenge" id="241">
    <field name="nonce" id="1" type="Nonce"/>
    <field name="protocolVersion" id="2" type="uint16" description="Of the connection; absent if the Hello has version 1"/>
  </sbe:message>

  <!-- Initiator to acceptor. -->
  <sbe:message name="ChallengeResponse" id="242">
    <field name="proof" id="1" type="Proof" description="HMAC-SHA256(key, 0x01 + Hello body + Challenge body)"/>
  </sbe:message>

  <!-- Acceptor to initiator. Application frames may follow. -->
  <sbe:message name="Welcome" id="243">
    <field name="proof" id="1" type="Proof" description="HMAC-SHA256(key, 0x02 + Hello body + Challenge body)"/>
  </sbe:message>

  <!-- The last frame before a close, during the handshake or after a malformed frame. -->
  <sbe:message name="Refusal" id="244">
    <field name="reason" id="1" type="RefusalReason"/>
    <data name="detail" id="2" type="Text"/>
  </sbe:message>

  <!-- Initiator to a replica's strategy port, before the Hello. After the Welcome, the replica forwards every byte. -->
  <sbe:message name="RelayRequest" id="245"/>

  <!-- Initiator to acceptor, before the Hello of a handshake that a replica forwards. -->
  <sbe:message name="RelayNotice" id="246"/>
</sbe:messageSchema>
