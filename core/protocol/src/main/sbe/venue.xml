<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
                   package="com.rakestone.protocol.sbe" id="3" version="0" byteOrder="littleEndian"
                   description="Messages between a gateway and a venue">
  <xi:include href="types.xml"/>
  <types>
    <enum name="RequestStatus" encodingType="uint8">
      <validValue name="NOT_RECEIVED">1</validValue>
      <validValue name="RECEIVED">2</validValue>
      <validValue name="MISMATCH">3</validValue>
    </enum>
  </types>

  <!-- Gateway to venue. Accepted if (epoch, logonNumber) is not below the highest that the session has seen. -->
  <sbe:message name="VenueLogon" id="1">
    <field name="epoch" id="1" type="int64"/>
    <field name="logonNumber" id="2" type="int64" description="Rises with each logon of one primary"/>
    <field name="lastReportSequence" id="3" type="int64" description="Reports follow this sequence, or retainedReportSequence if that is lower"/>
    <field name="sessionId" id="4" type="uint16"/>
    <field name="incarnation" id="5" type="int64" description="From the last VenueLogonAccepted in the journal; 0 for none"/>
    <field name="cancelsOrders" id="6" type="uint8" description="1: the venue first cancels every open order of the session"/>
  </sbe:message>

  <!-- Gateway to venue. Answered by ACCEPTED or REJECTED. From protocol version 3, its OrderInstructions follow if it has any. -->
  <sbe:message name="VenueNewOrder" id="2">
    <field name="requestNumber" id="1" type="int64"/>
    <field name="clientOrderId" id="2" type="int64"/>
    <field name="quantity" id="3" type="int64"/>
    <field name="price" id="4" type="int64"/>
    <field name="account" id="5" type="Name"/>
    <field name="symbol" id="6" type="Name"/>
    <field name="tradingDay" id="7" type="int32"/>
    <field name="strategyId" id="8" type="uint16"/>
    <field name="side" id="9" type="Side"/>
    <field name="timeInForce" id="10" type="TimeInForce"/>
  </sbe:message>

  <!-- Gateway to venue. Answered by CANCELED or CANCEL_REJECTED. -->
  <sbe:message name="VenueCancelOrder" id="3">
    <field name="requestNumber" id="1" type="int64"/>
    <field name="clientOrderId" id="2" type="int64" description="0 if the gateway made the cancel itself"/>
    <field name="orderId" id="3" type="int64" description="The client order ID of the new order"/>
    <field name="tradingDay" id="4" type="int32"/>
    <field name="strategyId" id="5" type="uint16"/>
  </sbe:message>

  <!-- Gateway to venue. Answered by REPLACED or REPLACE_REJECTED. -->
  <sbe:message name="VenueReplaceOrder" id="4">
    <field name="requestNumber" id="1" type="int64"/>
    <field name="clientOrderId" id="2" type="int64"/>
    <field name="orderId" id="3" type="int64" description="The client order ID of the new order"/>
    <field name="quantity" id="4" type="int64" description="The new total; rejected unless above the filled quantity"/>
    <field name="price" id="5" type="int64"/>
    <field name="tradingDay" id="6" type="int32"/>
    <field name="strategyId" id="7" type="uint16"/>
  </sbe:message>

  <!-- Gateway to venue. At most 1,024 requests, in ascending order. -->
  <sbe:message name="VenueStatusQuery" id="5">
    <group name="requests" id="1">
      <field name="requestNumber" id="2" type="int64"/>
      <field name="clientOrderId" id="3" type="int64"/>
      <field name="strategyId" id="4" type="uint16"/>
    </group>
  </sbe:message>

  <!-- Gateway to venue, with or without a logon. The venue answers each with a VenueHeartbeat. -->
  <sbe:message name="VenueHeartbeat" id="6">
  </sbe:message>

  <!-- Gateway to venue. The venue reports CANCELED (DAY_EXPIRED) for each open order of the session, then answers DAY_CLOSED. -->
  <sbe:message name="VenueEndOfDay" id="7">
    <field name="requestNumber" id="1" type="int64"/>
    <field name="tradingDay" id="2" type="int32"/>
  </sbe:message>

  <!-- Operator to the venue's cancel port. Cancels every open order, and blocks the session. -->
  <sbe:message name="VenueDirectCancel" id="8">
    <field name="sessionId" id="1" type="uint16" description="0 for every session"/>
  </sbe:message>

  <!-- Venue to gateway. -->
  <sbe:message name="VenueLogonAccepted" id="20">
    <field name="lastRequestNumber" id="1" type="int64" description="The last request processed, rejects included"/>
    <field name="lastReportSequence" id="2" type="int64"/>
    <field name="maxRequestsPerSecond" id="3" type="int32" description="0 for no throttle"/>
    <field name="incarnation" id="4" type="int64" description="Rises with each start of the venue, even without its ledger"/>
    <field name="retainedReportSequence" id="5" type="int64" description="The last report that remains of the logon's incarnation or an earlier one"/>
    <field name="venueName" id="6" type="Name"/>
  </sbe:message>

  <!-- Venue to gateway. Also sent on a connection when a later logon fences it. -->
  <sbe:message name="VenueLogonRefused" id="21">
    <field name="epoch" id="1" type="int64" description="The highest epoch that the session has seen"/>
  </sbe:message>

  <!-- Venue to gateway. Each request has exactly one report with its requestNumber, in request order. -->
  <sbe:message name="VenueOrderReport" id="22">
    <field name="sequence" id="1" type="int64"/>
    <field name="requestNumber" id="2" type="int64" description="0 in an unsolicited CANCELED"/>
    <field name="orderId" id="3" type="int64" description="The client order ID of the new order"/>
    <field name="tradingDay" id="4" type="int32"/>
    <field name="strategyId" id="5" type="uint16"/>
    <field name="type" id="6" type="EventType"/>
    <field name="reason" id="7" type="Reason"/>
  </sbe:message>

  <!-- Venue to gateway: FILLED or BUSTED. It can be booked after its order has finished. -->
  <sbe:message name="VenueExecutionReport" id="23">
    <field name="sequence" id="1" type="int64"/>
    <field name="orderId" id="2" type="int64" description="The client order ID of the new order"/>
    <field name="clientOrderId" id="3" type="int64" description="The order's current ID"/>
    <field name="executionId" id="4" type="int64"/>
    <field name="quantity" id="5" type="int64"/>
    <field name="price" id="6" type="int64"/>
    <field name="account" id="7" type="Name"/>
    <field name="symbol" id="8" type="Name"/>
    <field name="tradingDay" id="9" type="int32"/>
    <field name="strategyId" id="10" type="uint16"/>
    <field name="type" id="11" type="EventType"/>
    <field name="side" id="12" type="Side"/>
  </sbe:message>

  <!-- Venue to gateway. One for each VenueStatusQuery. -->
  <sbe:message name="VenueStatusReply" id="24">
    <group name="requests" id="1">
      <field name="requestNumber" id="2" type="int64"/>
      <field name="status" id="3" type="RequestStatus" description="MISMATCH if the number was received with another ID"/>
    </group>
  </sbe:message>

  <!-- Gateway to venue, without a logon. It changes nothing at the venue. -->
  <sbe:message name="VenueSessionQuery" id="170">
    <field name="sessionId" id="1" type="uint16"/>
  </sbe:message>

  <!-- Venue to gateway. One for each VenueSessionQuery. -->
  <sbe:message name="VenueSessionReply" id="171">
    <field name="epoch" id="1" type="int64" description="Of the latest accepted logon; 0 for none"/>
    <field name="lastRequestNumber" id="2" type="int64"/>
  </sbe:message>

  <!-- Gateway to venue, after a logon, from protocol version 3. -->
    <sbe:message name="VenueUsedIdQuery" id="172">
        <field name="previousStrategyId" id="1" type="uint16"/>
    </sbe:message>

    <!-- Venue to gateway. Describes the next strategy with a request on the session's latest trading day. -->
    <sbe:message name="VenueUsedIdReply" id="173">
        <field name="clientOrderId" id="1" type="int64" description="The highest of any request"/>
        <field name="tradingDay" id="2" type="int32"/>
        <field name="strategyId" id="3" type="uint16" description="0 if there is none"/>
    </sbe:message>

    <!-- Venue to operator. -->
  <sbe:message name="VenueDirectCancelReply" id="25">
    <field name="canceledCount" id="1" type="int64"/>
  </sbe:message>
</sbe:messageSchema>
