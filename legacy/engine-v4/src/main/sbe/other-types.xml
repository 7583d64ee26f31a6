<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
                   package="com.rakestone.legacy.v4.protocol.sbe" id="2" version="0" byteOrder="littleEndian">
  <xi:include href="types.xml"/>

  <sbe:message name="OtherTypes" id="1" description="Never sent. The generator omits a type that no message uses.">
    <field name="logoutReason" id="1" type="LogoutReason"/>
    <field name="instructions" id="2" type="OrderInstructions"/>
  </sbe:message>
</sbe:messageSchema>
