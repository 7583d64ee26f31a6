<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
                   package="com.rakestone.protocol.sbe" id="2" version="0" byteOrder="littleEndian"
                   description="Messages between a strategy and a gateway">
  <xi:include href="types.xml"/>
  <types>
    <composite name="EventFields">
      <type name="sequence" primitiveType="int64" description="0 in the answer to a retry and in ID_CONFLICT"/>
      <type name="journalIndex" primitiveType="int64"/>
      <type name="journalTimeNs" primitiveType="int64"/>
      <type name="clientOrderId" primitiveType="int64"/>
      <type name="quantity" primitiveType="int64"/>
      <type name="price" primitiveType="int64"/>
      <type name="venueId" primitiveType="uint16" description="In SESSION_DOWN and SESSION_UP, the venue. In any other event, from protocol version 5, the code of its Scale"/>
      <ref name="type" type="EventType"/>
      <ref name="reason" type="Reason"/>
    </composite>
  </types>

  <!-- Strategy to primary. No request may be sent before LogonAccepted. -->
  <sbe:message name="Logon" id="1">
    <field name="epoch" id="1" type="int64" description="The epoch of the RoleAnnouncement that this logon answers"/>
    <field name="instanceId" id="2" type="int64" description="Random, non-zero, constant for the life of a client instance"/>
    <field name="instanceNumber" id="3" type="int64" description="From the first LogonAccepted of this instance; 0 before it"/>
    <field name="lastSequence" id="4" type="int64" description="Events are sent from lastSequence + 1"/>
    <field name="tradingDay" id="5" type="int32" description="YYYYMMDD; 0 selects the current day"/>
    <field name="gracePeriodMs" id="6" type="int32" description="For cancelOnDisconnect"/>
    <field name="flags" id="7" type="LogonFlags"/>
  </sbe:message>

  <!-- Strategy to primary. -->
  <sbe:message name="NewOrder" id="2">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="quantity" id="2" type="int64"/>
    <field name="price" id="3" type="int64" description="In the scale of the instructions; without them, in units of 0.0001"/>
    <field name="sendDeadlineNs" id="4" type="int64" description="Unix time; 0 for none"/>
    <field name="account" id="5" type="Name"/>
    <field name="symbol" id="6" type="Name"/>
    <field name="venueId" id="7" type="uint16"/>
    <field name="side" id="8" type="Side"/>
    <field name="timeInForce" id="9" type="TimeInForce"/>
    <field name="creationTimeNs" id="10" type="int64" description="On the clock of StrategyHeartbeat; absent or 0 if unknown"/>
    <field name="instructions" id="11" type="OrderInstructions" description="Present only if bit 7 of timeInForce is set"/>
  </sbe:message>

  <!-- Strategy to primary. -->
  <sbe:message name="CancelOrder" id="3">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="origClientOrderId" id="2" type="int64"/>
  </sbe:message>

  <!-- Strategy to primary. From protocol version 5, the code of a Scale other than the default follows, as one byte. -->
  <sbe:message name="ReplaceOrder" id="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="origClientOrderId" id="2" type="int64"/>
    <field name="quantity" id="3" type="int64" description="The new total, including what has filled"/>
    <field name="price" id="4" type="int64"/>
    <field name="creationTimeNs" id="5" type="int64" description="As in NewOrder"/>
  </sbe:message>

  <!-- Strategy to primary. Cancels the strategy's open orders in this group. -->
  <sbe:message name="CancelAll" id="5">
    <field name="clientOrderId" id="1" type="int64"/>
  </sbe:message>

  <!-- Strategy to primary, after a SendWindow. Denies clientOrderId, and every unused ID from firstClientOrderId up to it. -->
  <sbe:message name="ShedRun" id="7">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="firstClientOrderId" id="2" type="int64"/>
    <field name="endsWithOrder" id="3" type="uint8" description="0 if clientOrderId is a cancel or replace of a shed order"/>
  </sbe:message>

  <!-- From protocol version 5. The bytes of VenueDetails follow. Its answer is a NOTE event with the same values. -->
  <sbe:message name="Note" id="9">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="quantity" id="2" type="int64"/>
    <field name="price" id="3" type="int64"/>
  </sbe:message>

  <!-- Primary to an overloaded strategy, from protocol version 3. -->
  <sbe:message name="SendWindow" id="41">
    <field name="requestCount" id="1" type="int32" description="With this many unanswered requests, new orders may be shed; 0 for no limit"/>
  </sbe:message>

  <!-- Strategy to every replica, after the handshake and then at least every 100 ms. -->
  <sbe:message name="StrategyHeartbeat" id="6">
    <field name="sendTimeNs" id="1" type="int64" description="The strategy's monotonic clock, with any origin; absent or 0 if unknown"/>
  </sbe:message>

  <!-- Only after a restore. It precedes a Logon, for its lastSequence, and a LogonAccepted, where earlier clients ignore it. -->
    <sbe:message name="JournalGeneration" id="40">
        <field name="journalGeneration" id="1" type="int64"/>
    </sbe:message>

    <!-- Replica to strategy: after the handshake, at each role change, and after 100 ms without another frame. A change of primaryEpoch ends the logon on this connection. -->
  <sbe:message name="RoleAnnouncement" id="20">
    <field name="primaryEpoch" id="1" type="int64" description="The epoch in which this replica accepts logons; 0 if it is not the primary"/>
  </sbe:message>

  <!-- Replica to strategy, from protocol version 5: before a RoleAnnouncement, if the value has changed. It starts at 0. -->
  <sbe:message name="HeartbeatExtension" id="44">
    <field name="durationMs" id="1" type="uint16" description="Lengthens the heartbeat interval of both ends of this connection, and the timeouts that depend on it"/>
  </sbe:message>

  <!-- Primary to strategy. The state image follows if it was requested, then events. -->
  <sbe:message name="LogonAccepted" id="21">
    <field name="epoch" id="1" type="int64"/>
    <field name="instanceNumber" id="2" type="int64"/>
    <field name="lastSequence" id="3" type="int64" description="The last event before this logon in the journal"/>
    <field name="highestClientOrderId" id="4" type="int64"/>
    <field name="tradingDay" id="5" type="int32"/>
  </sbe:message>

  <!-- Replica to strategy. Refuses or ends a logon. Every reason except NOT_PRIMARY is final. -->
  <sbe:message name="Logout" id="22">
    <field name="epoch" id="1" type="int64" description="The epoch of the logon"/>
    <field name="reason" id="2" type="LogoutReason"/>
    <data name="detail" id="3" type="Text"/>
  </sbe:message>

  <!-- From protocol version 3, the encoding of the class VenueDetails follows an event that a FIX message caused. -->

  <!-- Every event except DENIED, FILLED, BUSTED and REPLACED. -->
  <sbe:message name="OrderEvent" id="23">
    <field name="fields" id="1" type="EventFields"/>
  </sbe:message>

  <!-- FILLED or BUSTED. -->
  <sbe:message name="ExecutionEvent" id="24">
    <field name="fields" id="1" type="EventFields"/>
    <field name="executionId" id="2" type="int64"/>
  </sbe:message>

  <!-- From protocol version 3: FILLED or BUSTED with the reason PREVIOUS_DAY, or for a logon with the cache flag. -->
  <sbe:message name="NamedExecutionEvent" id="30">
    <field name="fields" id="1" type="EventFields"/>
    <field name="executionId" id="2" type="int64"/>
    <field name="account" id="3" type="Name"/>
    <field name="symbol" id="4" type="Name"/>
    <field name="side" id="5" type="Side"/>
  </sbe:message>

  <!-- ACKED, for an observer with the cache flag. The fields have a new order's quantity, price and venueId. A scale follows as in ReplaceOrder. -->
  <sbe:message name="NamedAckEvent" id="35">
    <field name="fields" id="1" type="EventFields"/>
    <field name="orderId" id="2" type="int64" description="Of the order that a cancel or replace names; 0 for a new order"/>
    <field name="account" id="3" type="Name" description="This field and the next three are zero unless it is a new order"/>
    <field name="symbol" id="4" type="Name"/>
    <field name="side" id="5" type="Side"/>
    <field name="timeInForce" id="6" type="TimeInForce"/>
  </sbe:message>

  <!-- Precedes LogonAccepted for the same observers and, from protocol version 4, for a trading logon with the cache flag, once for each recorded change. -->
  <sbe:message name="WallClockOffset" id="36">
    <field name="journalTimeNs" id="1" type="int64" description="From which the offset applies"/>
    <field name="offsetNs" id="2" type="int64" description="Unix time minus journal time"/>
  </sbe:message>

  <!-- From protocol version 4, it precedes LogonAccepted for an observer with the execution history flag. -->
  <sbe:message name="CurrentTradingDay" id="37">
    <field name="tradingDay" id="1" type="int32" description="If the logon is accepted, no day with trading lies between its day and this one"/>
  </sbe:message>

  <!-- From protocol version 4, for an observer key: before LogonAccepted, and before the events that follow a change. -->
  <sbe:message name="PermissionNotice" id="38">
    <field name="account" id="1" type="Name" description="An account of the observed strategy; empty if strategyId may have lost any account in this trading day"/>
    <field name="strategyId" id="2" type="uint16" description="It may have events of the account in this trading day"/>
  </sbe:message>

  <!-- From protocol version 4, for a logon with the cache flag. It follows the ImageOrder of its order; the newest is first. -->
  <sbe:message name="ImageReplace" id="39">
    <field name="orderId" id="1" type="int64"/>
    <field name="clientOrderId" id="2" type="int64" description="The ID of a replace, or of the pending cancel, of that order"/>
    <field name="isPending" id="3" type="uint8" description="1 if the venue has not answered it"/>
    <field name="quantity" id="4" type="int64" description="The total of a pending replace; otherwise 0"/>
  </sbe:message>

  <!-- From protocol version 4, before the LogonAccepted of a manual observer: a group has been removed from the cluster. -->
  <sbe:message name="RemovedGroupNotice" id="43"/>

  <!-- From protocol version 4, replica to strategy: after the handshake, and then every 250 ms. -->
  <sbe:message name="ClockProbe" id="42">
    <field name="gatewayTimeNs" id="1" type="int64" description="The replica's monotonic clock"/>
  </sbe:message>

  <!-- Strategy to replica, for each ClockProbe. -->
  <sbe:message name="ClockReply" id="8">
    <field name="gatewayTimeNs" id="1" type="int64"/>
    <field name="receiveTimeNs" id="2" type="int64" description="When the strategy read the probe, on the clock of its heartbeats"/>
  </sbe:message>

  <!-- DENIED. -->
  <sbe:message name="DenialEvent" id="25">
    <field name="fields" id="1" type="EventFields"/>
    <field name="limitAmount" id="2" type="int64"/>
    <field name="usedAmount" id="3" type="int64"/>
    <field name="requestedAmount" id="4" type="int64"/>
    <field name="isNotional" id="5" type="uint8" description="1 if the amounts are notional, in units of 0.0001"/>
  </sbe:message>

  <!-- REPLACED. -->
  <sbe:message name="ReplaceEvent" id="29">
    <field name="fields" id="1" type="EventFields"/>
    <field name="orderId" id="2" type="int64" description="The client order ID of the new order"/>
  </sbe:message>

  <!-- One open order of a state image. From protocol version 3, its OrderInstructions follow if it has any. -->
  <sbe:message name="ImageOrder" id="26">
    <field name="orderId" id="1" type="int64" description="The client order ID of the new order"/>
    <field name="clientOrderId" id="2" type="int64" description="The order's current ID"/>
    <field name="quantity" id="3" type="int64"/>
    <field name="filledQuantity" id="4" type="int64"/>
    <field name="price" id="5" type="int64"/>
    <field name="account" id="6" type="Name"/>
    <field name="symbol" id="7" type="Name"/>
    <field name="venueId" id="8" type="uint16"/>
    <field name="side" id="9" type="Side"/>
    <field name="timeInForce" id="10" type="TimeInForce"/>
  </sbe:message>

  <!-- One non-zero position of an account that the strategy may trade. A scale follows as in ReplaceOrder. -->
  <sbe:message name="ImagePosition" id="27">
    <field name="position" id="1" type="int64"/>
    <field name="account" id="2" type="Name"/>
    <field name="symbol" id="3" type="Name"/>
  </sbe:message>

  <!-- The state image is complete, as of LogonAccepted.lastSequence. -->
  <sbe:message name="ImageEnd" id="28">
  </sbe:message>

  <!-- From protocol version 3, for a logon with the cache flag: after LogonAccepted, and at each change. -->
  <sbe:message name="HaltNotice" id="31">
    <field name="targetName" id="1" type="Name" description="The account or symbol"/>
    <field name="venueId" id="2" type="uint16"/>
    <field name="scope" id="3" type="uint8" description="A HaltScope"/>
    <field name="isHalted" id="4" type="uint8" description="0 for a resume"/>
  </sbe:message>

  <sbe:message name="LimitsNotice" id="32">
    <field name="revision" id="1" type="int32"/>
    <field name="account" id="2" type="Name"/>
    <group name="limits" id="3" description="In the order of LimitType">
      <field name="amount" id="4" type="int64" description="-1 if the limit is not set"/>
    </group>
  </sbe:message>

  <!-- This group's share of one limit of the strategy or of the firm. -->
  <sbe:message name="ScopeLimitNotice" id="34">
    <field name="amount" id="1" type="int64" description="-1 if the limit is not set"/>
    <field name="scope" id="2" type="uint8" description="A HaltScope: FIRM or STRATEGY"/>
    <field name="typeIndex" id="3" type="uint8" description="Of ScopeLimitType"/>
  </sbe:message>

  <!-- Every halt and limit that applies to the strategy has been sent since LogonAccepted. -->
  <sbe:message name="RiskStatusEnd" id="33">
    <field name="wallClockOffsetNs" id="1" type="int64" description="Unix time minus journal time"/>
  </sbe:message>

  <!-- Strategy to replica, from protocol version 5. It needs no logon. -->
  <sbe:message name="SymbolQuery" id="210">
    <field name="symbol" id="1" type="Name"/>
  </sbe:message>

  <!-- The answer to a SymbolQuery. -->
  <sbe:message name="SymbolRules" id="211">
    <field name="symbol" id="1" type="Name"/>
    <field name="tickSize" id="2" type="int64" description="0 if the symbol is unknown"/>
    <field name="lotSize" id="3" type="int64"/>
    <field name="scale" id="4" type="uint8"/>
    <group name="tickRanges" id="5" description="In ascending order">
      <field name="minPrice" id="6" type="int64"/>
      <field name="tickSize" id="7" type="int64"/>
    </group>
  </sbe:message>

  <!-- From protocol version 5. The observer's Logon that follows gets only the stored events of one order. -->
  <sbe:message name="OrderSelection" id="212">
    <field name="clientOrderId" id="1" type="int64" description="Of the order, or of an acked cancel or replace of it"/>
  </sbe:message>

  <!-- From protocol version 5. The logon's later new orders may be retries of the previous trading day's. -->
  <sbe:message name="PreviousDayCheck" id="214"/>

  <!-- From protocol version 5. It applies to the Logon that follows. -->
  <sbe:message name="EventOptions" id="215">
    <field name="writeIntervalUs" id="1" type="uint16" description="The minimum time between two writes of live events"/>
    <field name="namesExecutions" id="2" type="uint8" description="1 for every execution as a NamedExecutionEvent"/>
  </sbe:message>

  <!-- The progress of the search for an OrderSelection. -->
  <sbe:message name="OrderSearchStatus" id="213">
    <field name="remainingCount" id="1" type="int64" description="The events left to scan; 0 after the order's last event"/>
  </sbe:message>
</sbe:messageSchema>
