<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
                   package="com.rakestone.protocol.sbe" id="4" version="0" byteOrder="littleEndian"
                   description="Journal entries: the inputs of the state machine. Type 0 with an empty body is EpochStarted.">
  <xi:include href="types.xml"/>
  <types>
    <enum name="HaltScope" encodingType="uint8">
      <validValue name="FIRM">1</validValue>
      <validValue name="ACCOUNT">2</validValue>
      <validValue name="STRATEGY">3</validValue>
      <validValue name="VENUE">4</validValue>
      <validValue name="SYMBOL">5</validValue>
    </enum>
    <type name="OuchSessionName" primitiveType="char" length="10" characterEncoding="US-ASCII"/>
    <enum name="OuchControlType" encodingType="uint8">
      <validValue name="TIMER">1</validValue>
      <validValue name="CLOSED_TIMER" description="The venue is outside its trading hours">2</validValue>
      <validValue name="CONNECT" description="The Login Request waits until this is applied">3</validValue>
      <validValue name="LOGIN_ACCEPTED">4</validValue>
      <validValue name="SESSION_UNAVAILABLE" description="Login Rejected with the code S">5</validValue>
      <validValue name="END_OF_SESSION">6</validValue>
      <validValue name="DISCONNECT">7</validValue>
      <validValue name="GARBLED_PACKET" description="A packet without a sequence number">8</validValue>
      <validValue name="GARBLED_REPORT">9</validValue>
    </enum>
    <enum name="BreakCause" encodingType="uint8">
      <validValue name="REPORT_GAP">1</validValue>
      <validValue name="UNKNOWN_REQUEST">2</validValue>
      <validValue name="STATUS_MISMATCH">3</validValue>
      <validValue name="CONTRADICTORY_REPORT">4</validValue>
      <validValue name="VENUE_STATE_LOST">5</validValue>
      <validValue name="REPORTS_UNAVAILABLE" description="A replay also skipped the reports up to number">6</validValue>
    </enum>
    <type name="VenueExecutionId" primitiveType="char" length="64" characterEncoding="US-ASCII"/>
    <enum name="CommandType" encodingType="uint8">
      <validValue name="APPLY_TOPOLOGY">1</validValue>
      <validValue name="REVOKE_KEYS">3</validValue>
      <validValue name="APPLY_SYMBOLS">4</validValue>
      <validValue name="SET_LIMITS">5</validValue>
      <validValue name="APPLY_LIMITS">6</validValue>
      <validValue name="LOAD_POSITIONS">7</validValue>
      <validValue name="HALT">8</validValue>
      <validValue name="KILL">9</validValue>
      <validValue name="RESUME">10</validValue>
      <validValue name="CLOSE_DAY">11</validValue>
      <validValue name="OPEN_DAY">12</validValue>
      <validValue name="CLEAR_BREAKS">13</validValue>
      <validValue name="TAKE_SNAPSHOT">14</validValue>
      <validValue name="ACCEPT_JOURNAL">60</validValue>
            <validValue name="CONFIRM_RESTORE">61</validValue>
      <validValue name="QUERY_LIMIT_CHANGES">15</validValue>
      <validValue name="QUERY_EXPOSURE">16</validValue>
      <validValue name="QUERY_POSITIONS">17</validValue>
      <validValue name="QUERY_LIMITS">18</validValue>
      <validValue name="QUERY_LIMIT_HISTORY">19</validValue>
      <validValue name="QUERY_OPEN_ORDERS">21</validValue>
      <validValue name="QUERY_TOPOLOGY">22</validValue>
      <validValue name="TRANSFER_PRIMARY" description="Only records the request">23</validValue>
      <validValue name="FORCE_JOIN" description="Only records the request">24</validValue>
      <validValue name="MOVE_REPLICA" description="Only records the request">25</validValue>
      <validValue name="CHANGE_VOTERS" description="From version 5. Only records the request; targetId is the voter count">26</validValue>
      <validValue name="QUERY_ALLOCATIONS">40</validValue>
      <validValue name="QUERY_SYMBOL_ALLOCATIONS">41</validValue>
      <validValue name="ACTIVATE_VERSION" description="targetId is the version">50</validValue>
      <validValue name="APPLY_KEYS">95</validValue>
      <validValue name="REPLACE_KEY" description="minKeyGeneration is the latest generation that the client knows">96</validValue>
      <validValue name="QUERY_ORDERS" description="From version 3. minKeyGeneration is the page cursor">110</validValue>
      <validValue name="QUERY_SYMBOLS" description="From version 3">111</validValue>
      <validValue name="SET_REFERENCE_PRICES" description="From version 3. Its StagedSymbol rows have a tickSize and a lotSize of 0">112</validValue>
      <validValue name="SET_SCOPE_LIMITS" description="From version 3. The scope is the firm or a strategy">120</validValue>
      <validValue name="SET_EXCHANGE_RATE" description="From version 3. targetName is the currency">121</validValue>
      <validValue name="REOPEN_DAY">80</validValue>
      <validValue name="OPEN_CONFIRMED_DAY">81</validValue>
      <validValue name="CORRECT_DAY" description="From version 4">165</validValue>
      <validValue name="CORRECT_CONFIRMED_DAY" description="From version 4">166</validValue>
      <validValue name="LOAD_CLOSING_POSITIONS">82</validValue>
      <validValue name="QUERY_BOOKED_POSITIONS">83</validValue>
      <validValue name="QUERY_GROUP_STATE">84</validValue>
      <validValue name="QUERY_TOPOLOGY_CHANGE">85</validValue>
      <validValue name="BEGIN_ACCOUNT_IMPORT">86</validValue>
      <validValue name="END_ACCOUNT_EXPORT">87</validValue>
      <validValue name="REGISTER_GROUP">88</validValue>
      <validValue name="UNREGISTER_GROUP">89</validValue>
      <validValue name="RESERVE_SESSION" description="From version 4. targetId is the session, minKeyGeneration its group">145</validValue>
      <validValue name="ADJUST_POSITION" description="From version 4. Its StagedPosition row has the change">146</validValue>
      <validValue name="END_EXECUTION_TRANSFER" description="From version 4. targetName is the transfer ID in hexadecimal, targetId the holder">147</validValue>
      <validValue name="REGAIN_ACCOUNT" description="From version 4. targetName is the account, whose StagedPosition rows are added">157</validValue>
      <validValue name="QUERY_ACCOUNT_COPY" description="From version 4. targetName is the account">158</validValue>
      <validValue name="QUERY_TRANSFERS" description="From version 4. targetId is the holder">159</validValue>
      <validValue name="IMPORT_EXECUTIONS" description="From version 5. Its rows are StagedExecution">171</validValue>
      <validValue name="QUERY_IMPORT_CHANGES" description="From version 5. As IMPORT_EXECUTIONS, and books nothing">172</validValue>
      <validValue name="QUERY_IMPORT" description="From version 5">173</validValue>
      <validValue name="QUERY_LATER_EXECUTIONS" description="From version 5. targetName is a cutoff in hexadecimal">230</validValue>
      <validValue name="SETTLE_EXECUTIONS" description="From version 5. targetId is the venue, and targetName its statement's cutoff in hexadecimal">231</validValue>
      <validValue name="CONFIRM_CANCELS" description="From version 5. targetId is the venue">232</validValue>
      <validValue name="RECONCILE_RESTORE" description="From version 5. As SETTLE_EXECUTIONS, and minKeyGeneration is a count of fills">233</validValue>
      <validValue name="QUERY_RECONCILIATION" description="From version 5. As RECONCILE_RESTORE, and records nothing">234</validValue>
      <validValue name="QUERY_BOOKED_TRANSFER" description="From version 4. targetName is the transfer ID in hexadecimal">161</validValue>
      <validValue name="COPY_ACCOUNT" description="From version 4. targetName is the account">162</validValue>
      <validValue name="RECORD_MOVE_COUNT" description="From version 4. targetName is the account, and targetId its move count">160</validValue>
      <validValue name="IMPORT_FILLED_NOTIONAL" description="From version 4. targetId and minKeyGeneration are its high and low 32 bits">148</validValue>
      <validValue name="RESYNC_SESSIONS">70</validValue>
      <validValue name="DETACH_SESSIONS">71</validValue>
      <validValue name="SET_SEQUENCE_NUMBERS" description="targetId is the session, and targetName the outbound and the inbound number in 16 hexadecimal digits">72</validValue>
    </enum>
    <!-- A member sends kinds 1 to 5. The home group answers each of the first three with one of its three grants. -->
    <enum name="AllocationKind" encodingType="uint8">
      <validValue name="DEMAND" description="Waiting orders need an allocation of amount in total">1</validValue>
      <validValue name="REFILL" description="The unused allocation is low">2</validValue>
      <validValue name="OVERDRAFT" description="The usage has risen to amount without an admission">3</validValue>
      <validValue name="RELEASE" description="Transfers amount to the home group, in answer to a recall">4</validValue>
      <validValue name="RETAIN" description="A symbol keeps amount out of the release that follows; from version 3, it returns a negative one">5</validValue>
      <validValue name="GRANT" description="Transfers amount to the member">6</validValue>
      <validValue name="GRANT_REMAINDER" description="A grant of all that no group uses">7</validValue>
      <validValue name="GRANT_REACHABLE" description="A grant of all that the reachable groups do not use">8</validValue>
      <validValue name="SHARE" description="An unrequested grant; negative to exclude a symbol from the next">9</validValue>
      <validValue name="RECALL_ALL" description="From version 3, amount is a RecallScope">10</validValue>
      <validValue name="RECALL_HALF">11</validValue>
      <validValue name="FREEZE">12</validValue>
      <validValue name="UNFREEZE">13</validValue>
            <validValue name="HELD" description="After a restore: the member holds amount">14</validValue>
            <validValue name="HELD_FROZEN" description="After a restore: the member is frozen">15</validValue>
            <validValue name="BALANCES_END" description="After a restore: the sender has repeated every balance">16</validValue>
      <validValue name="OPEN_NOTIONAL" description="From version 3, before a GRANT_REMAINDER: the account's limitAmount, its open notional in usageElsewhere, and the symbol's term in amount">17</validValue>
      <validValue name="FIRM_OPEN_NOTIONAL" description="As OPEN_NOTIONAL, for the limit of the firm">18</validValue>
    </enum>
    <!-- When the message numbers of a sequenced session restart at 1. -->
    <enum name="SequenceResetPolicy" encodingType="uint8">
      <validValue name="NEVER">1</validValue>
      <validValue name="VENUE_SCHEDULE" description="The venue restarts its numbers between two trading days">2</validValue>
      <validValue name="LOGON_FLAG" description="The first Logon of a trading day has ResetSeqNumFlag">3</validValue>
    </enum>
    <!-- What a SessionControlEntry records. -->
    <enum name="SessionControlType" encodingType="uint8">
      <validValue name="CONNECT">1</validValue>
      <validValue name="DISCONNECT">2</validValue>
      <validValue name="TIMER">3</validValue>
      <validValue name="REFUSED" description="From version 4. The port of the venue is closed, as during its restart">4</validValue>
      <validValue name="NO_RESENDS" description="From version 4. The connection gap-fills every order and replace of a resend">5</validValue>
      <validValue name="PROBE" description="From version 4. No input has followed a written request for one timer interval">6</validValue>
      <validValue name="SILENT_TIMER" description="From version 4. Replaces TIMER while no input has followed a written request for a second">7</validValue>
      <validValue name="RESEND_DUE" description="The latest ResendRequest is complete or has failed, so an open gap needs another">8</validValue>
      <validValue name="RESEND_REFUSED" description="The venue has repeatedly not resent the first missing message">9</validValue>
      <validValue name="ORDER_IDS" description="The connection sends the OrderID of the venue in cancels and replaces">10</validValue>
      <validValue name="LOGOUT" description="The primary is about to hand over or to stop">11</validValue>
      <validValue name="CLOSED_TIMER" description="Replaces TIMER while the session is disconnected outside the trading hours of its venue">12</validValue>
      <validValue name="SESSION_MASS_CANCELS" description="The connection can cancel all orders of its session with one message">13</validValue>
      <validValue name="SYMBOL_MASS_CANCELS" description="The connection can cancel the orders of its session in one symbol with one message">14</validValue>
      <validValue name="DROP_COPY" description="The connection has copies of the reports of other sessions">15</validValue>
      <validValue name="BURST" description="logonNumber is the number of throttled messages that may have reached the venue at once">16</validValue>
      <validValue name="FIRM_MASS_CANCELS" description="The connection can cancel the orders of all sessions at its venue with one message">17</validValue>
    </enum>
    <!-- The messages of a sequenced session, in no wire encoding. The types from PENDING on name an order. -->
    <enum name="InboundType" encodingType="uint8">
      <validValue name="LOGON" description="argument is 1 with ResetSeqNumFlag">1</validValue>
      <validValue name="LOGOUT" description="argument is the number that the venue expected, if it found ours too low">2</validValue>
      <validValue name="HEARTBEAT" description="argument is the TestReqID">3</validValue>
      <validValue name="TEST_REQUEST">4</validValue>
      <validValue name="RESEND_REQUEST" description="argument is the BeginSeqNo, with the EndSeqNo in its high 32 bits">5</validValue>
      <validValue name="GAP_FILL" description="argument is the NewSeqNo">6</validValue>
      <validValue name="SEQUENCE_RESET" description="In reset mode. argument is the NewSeqNo">7</validValue>
      <validValue name="MESSAGE_REJECT" description="A session or business reject. argument is the RefSeqNum">8</validValue>
      <validValue name="IGNORED" description="Only consumes its number">9</validValue>
      <validValue name="UNEXPECTED" description="A message that the adapter cannot decode. argument is 1 if it is invalid, and not merely unsupported">10</validValue>
      <validValue name="GARBLED" description="Bytes that are no message of this session. argument is 1 if their MsgType cannot affect an order">11</validValue>
      <validValue name="PENDING" description="The venue has the order, and has not decided on it">12</validValue>
      <validValue name="ACCEPTED">13</validValue>
      <validValue name="REJECTED">14</validValue>
      <validValue name="DUPLICATE_ORDER" description="A reject because the ID is in use, which proves nothing about the order">15</validValue>
      <validValue name="CANCELED">16</validValue>
      <validValue name="CANCEL_REJECTED">17</validValue>
      <validValue name="REPLACED">18</validValue>
      <validValue name="REPLACE_REJECTED">19</validValue>
      <validValue name="RESTATED" description="The venue has changed the quantity or the price">20</validValue>
      <validValue name="FILLED">21</validValue>
      <validValue name="BUSTED">22</validValue>
      <validValue name="CORRECTED">23</validValue>
      <validValue name="STATUS" description="From version 4. Answers no request, and only states the order's state">24</validValue>
    </enum>
    <!-- The OrdStatus of a sequenced session's report. -->
    <enum name="VenueOrderStatus" encodingType="uint8">
      <validValue name="ABSENT">0</validValue>
      <validValue name="PENDING_NEW">1</validValue>
      <validValue name="WORKING" description="New, Partially filled, Replaced, Stopped, Suspended or Accepted for bidding">2</validValue>
      <validValue name="PENDING_CANCEL">3</validValue>
      <validValue name="PENDING_REPLACE">4</validValue>
      <validValue name="FILLED">5</validValue>
      <validValue name="CANCELED">6</validValue>
      <validValue name="EXPIRED" description="Expired, Done for day or Calculated">7</validValue>
      <validValue name="REJECTED">8</validValue>
    </enum>
  </types>

  <!-- Types 1 to 5 are strategy requests and start with the same three fields. A request under a stale logonNumber is ignored.
       From version 2, the primary journals a request only if it has found its clientOrderId unused.
       From version 3, OrderInstructions may follow any of the four entries of a new order. Bit 7 of timeInForce is then set. -->
  <sbe:message name="NewOrderEntry" id="1">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="strategyId" id="2" type="uint16"/>
    <field name="logonNumber" id="3" type="uint16"/>
    <field name="accountId" id="4" type="int32" description="The result of NameTable.findId; negative for an unknown name"/>
    <field name="quantity" id="5" type="int64"/>
    <field name="price" id="6" type="int64"/>
    <field name="symbolId" id="7" type="int32" description="As accountId"/>
    <field name="venueId" id="8" type="uint16"/>
    <field name="side" id="9" type="Side"/>
    <field name="timeInForce" id="10" type="TimeInForce"/>
  </sbe:message>

  <!-- A NewOrderEntry followed by a send deadline. -->
  <sbe:message name="DeadlineOrderEntry" id="2">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="strategyId" id="2" type="uint16"/>
    <field name="logonNumber" id="3" type="uint16"/>
    <field name="accountId" id="4" type="int32" description="The result of NameTable.findId; negative for an unknown name"/>
    <field name="quantity" id="5" type="int64"/>
    <field name="price" id="6" type="int64"/>
    <field name="symbolId" id="7" type="int32" description="As accountId"/>
    <field name="venueId" id="8" type="uint16"/>
    <field name="side" id="9" type="Side"/>
    <field name="timeInForce" id="10" type="TimeInForce"/>
    <field name="sendDeadlineNs" id="11" type="int64" description="Unix time"/>
  </sbe:message>

  <!-- Cancels one order. -->
  <sbe:message name="CancelEntry" id="3">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="strategyId" id="2" type="uint16"/>
    <field name="logonNumber" id="3" type="uint16"/>
    <field name="origClientOrderId" id="4" type="int64"/>
  </sbe:message>

  <!-- A ShedRun, from version 3. -->
  <sbe:message name="ShedRunEntry" id="149">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="strategyId" id="2" type="uint16"/>
    <field name="logonNumber" id="3" type="uint16"/>
    <field name="firstClientOrderId" id="4" type="int64"/>
    <field name="endsWithOrder" id="5" type="uint8"/>
  </sbe:message>

  <!-- Changes the total quantity and the price of one order. -->
  <!-- From version 5, the code of a Scale other than the default follows it or an ExpiredReplaceEntry, as one byte. -->
  <sbe:message name="ReplaceEntry" id="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="strategyId" id="2" type="uint16"/>
    <field name="logonNumber" id="3" type="uint16"/>
    <field name="origClientOrderId" id="4" type="int64"/>
    <field name="quantity" id="5" type="int64"/>
    <field name="price" id="6" type="int64"/>
  </sbe:message>

  <!-- Cancels the strategy's open orders. -->
  <sbe:message name="CancelAllEntry" id="5">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="strategyId" id="2" type="uint16"/>
    <field name="logonNumber" id="3" type="uint16"/>
  </sbe:message>

  <!-- The body of a Logon, followed by what the gateway knows about its connection. -->
  <sbe:message name="LogonEntry" id="6">
    <field name="epoch" id="1" type="int64" description="Refused with NOT_PRIMARY unless it is the epoch of the batch"/>
    <field name="instanceId" id="2" type="int64"/>
    <field name="instanceNumber" id="3" type="int64"/>
    <field name="lastSequence" id="4" type="int64"/>
    <field name="tradingDay" id="5" type="int32"/>
    <field name="gracePeriodMs" id="6" type="int32"/>
    <field name="flags" id="7" type="LogonFlags"/>
    <field name="strategyId" id="8" type="uint16"/>
    <field name="keyGeneration" id="9" type="int32"/>
    <field name="connectionToken" id="10" type="int64" description="Opaque; returned with the result"/>
  </sbe:message>

  <!-- The connection of a logon has closed. -->
  <sbe:message name="DisconnectEntry" id="7">
    <field name="strategyId" id="1" type="uint16"/>
    <field name="logonNumber" id="2" type="uint16"/>
  </sbe:message>

  <!-- A DeadlineOrderEntry whose accountId or symbolId is negative, followed by both names. It is always denied. -->
  <sbe:message name="UnknownNameOrderEntry" id="8">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="strategyId" id="2" type="uint16"/>
    <field name="logonNumber" id="3" type="uint16"/>
    <field name="accountId" id="4" type="int32"/>
    <field name="quantity" id="5" type="int64"/>
    <field name="price" id="6" type="int64"/>
    <field name="symbolId" id="7" type="int32"/>
    <field name="venueId" id="8" type="uint16"/>
    <field name="side" id="9" type="Side"/>
    <field name="timeInForce" id="10" type="TimeInForce"/>
    <field name="sendDeadlineNs" id="11" type="int64" description="Unix time; 0 for none"/>
    <field name="accountName" id="12" type="Name"/>
    <field name="symbolName" id="13" type="Name"/>
  </sbe:message>

  <!-- A DeadlineOrderEntry that was older than the primary allows. It is always denied. -->
  <sbe:message name="ExpiredOrderEntry" id="140">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="strategyId" id="2" type="uint16"/>
    <field name="logonNumber" id="3" type="uint16"/>
    <field name="accountId" id="4" type="int32"/>
    <field name="quantity" id="5" type="int64"/>
    <field name="price" id="6" type="int64"/>
    <field name="symbolId" id="7" type="int32"/>
    <field name="venueId" id="8" type="uint16"/>
    <field name="side" id="9" type="Side"/>
    <field name="timeInForce" id="10" type="TimeInForce"/>
    <field name="sendDeadlineNs" id="11" type="int64"/>
    <field name="ageMs" id="12" type="int32"/>
    <field name="maxAgeMs" id="13" type="int32"/>
  </sbe:message>

  <!-- A ReplaceEntry that was older than the primary allows. It is denied, unless it only lowers the quantity in version 3. -->
  <sbe:message name="ExpiredReplaceEntry" id="141">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="strategyId" id="2" type="uint16"/>
    <field name="logonNumber" id="3" type="uint16"/>
    <field name="origClientOrderId" id="4" type="int64"/>
    <field name="quantity" id="5" type="int64"/>
    <field name="price" id="6" type="int64"/>
    <field name="ageMs" id="7" type="int32"/>
    <field name="maxAgeMs" id="8" type="int32"/>
  </sbe:message>

  <!-- From version 4: later requests overtake this one, whose ID may be used. If it is journaled later, an order is denied, a replace does not undo a later one, and a cancel-all omits later orders. -->
  <sbe:message name="OvertakenRequestEntry" id="244">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="strategyId" id="2" type="uint16"/>
    <field name="logonNumber" id="3" type="uint16"/>
    <field name="origClientOrderId" id="4" type="int64" description="The target of a replace; otherwise 0"/>
    <field name="isCancelAll" id="5" type="uint8"/>
  </sbe:message>

  <!-- From version 4: later requests overtake a ShedRun, whose last ID may be used. Its unused IDs are denied from now on. -->
  <sbe:message name="OvertakenShedRunEntry" id="245">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="strategyId" id="2" type="uint16"/>
    <field name="logonNumber" id="3" type="uint16"/>
    <field name="firstClientOrderId" id="4" type="int64"/>
  </sbe:message>

  <!-- From version 5. It ends with the body of a strategy's Note, from its clientOrderId on. -->
  <sbe:message name="NoteEntry" id="120">
    <field name="strategyId" id="1" type="uint16"/>
    <field name="logonNumber" id="2" type="uint16"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="quantity" id="4" type="int64"/>
    <field name="price" id="5" type="int64"/>
  </sbe:message>

  <!-- Counts the requests with a used ID that the primary has answered since the logon's previous such entry. -->
  <sbe:message name="RetryCountsEntry" id="9">
    <field name="strategyId" id="1" type="uint16"/>
    <field name="tradingDay" id="2" type="int32"/>
    <field name="retryCount" id="3" type="uint32"/>
    <field name="conflictCount" id="4" type="uint32"/>
    <field name="lastConflictId" id="5" type="int64" description="The client order ID of the last conflict; 0 for none"/>
  </sbe:message>

  <!-- Version 1 only. Later versions write a ReportRunEntry. -->
  <sbe:message name="OrderReportEntry" id="10">
    <field name="sequence" id="1" type="int64"/>
    <field name="requestNumber" id="2" type="int64"/>
    <field name="orderId" id="3" type="int64"/>
    <field name="tradingDay" id="4" type="int32"/>
    <field name="strategyId" id="5" type="uint16"/>
    <field name="type" id="6" type="EventType"/>
    <field name="reason" id="7" type="Reason"/>
    <field name="sessionId" id="8" type="uint16"/>
  </sbe:message>

  <!-- An execution of version 1, or one with an unknown name or type, which a ReportRunEntry cannot hold. -->
  <sbe:message name="ExecutionReportEntry" id="11">
    <field name="sequence" id="1" type="int64"/>
    <field name="orderId" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="executionId" id="4" type="int64"/>
    <field name="quantity" id="5" type="int64"/>
    <field name="price" id="6" type="int64"/>
    <field name="account" id="7" type="Name"/>
    <field name="symbol" id="8" type="Name"/>
    <field name="tradingDay" id="9" type="int32"/>
    <field name="strategyId" id="10" type="uint16"/>
    <field name="type" id="11" type="EventType"/>
    <field name="side" id="12" type="Side"/>
    <field name="sessionId" id="13" type="uint16"/>
  </sbe:message>

  <!-- Consecutive reports of one session. Their records follow these fields; see ReportRunFormat. -->
  <sbe:message name="ReportRunEntry" id="125">
    <field name="firstSequence" id="1" type="int64"/>
    <field name="firstRequestNumber" id="2" type="int64" description="Of the first report that has one"/>
    <field name="tradingDay" id="3" type="int32"/>
    <field name="sessionId" id="4" type="uint16"/>
    <field name="hasOrderedAnswers" id="5" type="uint8" description="1: an answer that is repeated or out of request order is a break"/>
  </sbe:message>

  <!-- Consecutive plain reports of one FIX session. Their records follow these fields; see AnswerRunFormat. -->
  <sbe:message name="AnswerRunEntry" id="201">
    <field name="firstSequenceNumber" id="1" type="uint32"/>
    <field name="tradingDay" id="2" type="int32"/>
    <field name="sessionId" id="3" type="uint16"/>
    <field name="isResent" id="4" type="uint8" description="Whether every report has PossDupFlag"/>
  </sbe:message>

  <!-- Version 5. An event of an OUCH session's connection. Ignored unless epoch is that of the batch. -->
  <sbe:message name="OuchControlEntry" id="250">
    <field name="epoch" id="1" type="int64"/>
    <field name="logonNumber" id="2" type="int64"/>
    <field name="sequence" id="3" type="int64" description="Of the connection's next report"/>
    <field name="maxRequestsPerSecond" id="4" type="int32" description="0 for no throttle"/>
    <field name="sessionId" id="5" type="uint16"/>
    <field name="garbledLength" id="6" type="uint16"/>
    <field name="garbledType" id="7" type="uint8" description="The type of the packet, or of its message"/>
    <field name="type" id="8" type="OuchControlType"/>
    <field name="venueSession" id="9" type="OuchSessionName" description="From Login Accepted"/>
  </sbe:message>

  <!-- Version 5. Consecutive reports of an OUCH session follow these fields; see OuchReport. -->
  <sbe:message name="OuchReportRunEntry" id="251">
    <field name="firstSequence" id="1" type="int64"/>
    <field name="sessionId" id="2" type="uint16"/>
  </sbe:message>

  <!-- Ignored unless epoch is that of the batch and (epoch, logonNumber) is above the session's last. -->
  <sbe:message name="SessionReconciledEntry" id="12">
    <field name="epoch" id="1" type="int64"/>
    <field name="logonNumber" id="2" type="int64"/>
    <field name="lastRequestNumber" id="3" type="int64" description="From VenueLogonAccepted"/>
    <field name="wallClockNs" id="4" type="int64" description="Unix time, compared with send deadlines"/>
    <field name="maxRequestsPerSecond" id="5" type="int32" description="0 for no throttle"/>
    <field name="sessionId" id="6" type="uint16"/>
  </sbe:message>

  <!-- Version 3. Shifts the send deadlines: in the batch of EpochStarted, or after a backward step of the primary's wall clock. -->
  <sbe:message name="ClockOffsetEntry" id="61">
    <field name="offsetNs" id="1" type="int64" description="The new wall clock minus the previous one"/>
  </sbe:message>

  <!-- Denies new orders for the session until its next SessionReconciledEntry. -->
  <sbe:message name="SessionDownEntry" id="13">
    <field name="sessionId" id="1" type="uint16"/>
  </sbe:message>

  <!-- The gateway found that a venue contradicts the journal. -->
  <sbe:message name="SessionBreakEntry" id="14">
    <field name="number" id="1" type="int64" description="The request number or report sequence concerned"/>
    <field name="sessionId" id="2" type="uint16"/>
    <field name="cause" id="3" type="BreakCause"/>
  </sbe:message>

  <!-- The venue has started since the session's previous logon. Its reports continue after retainedReportSequence. -->
  <sbe:message name="VenueRestartEntry" id="15">
    <field name="incarnation" id="1" type="int64"/>
    <field name="retainedReportSequence" id="2" type="int64"/>
    <field name="sessionId" id="3" type="uint16"/>
  </sbe:message>

  <!-- The venue has no open order of the session, and all its reports precede this entry. Repeated until no reset is due. -->
  <sbe:message name="SessionResetEntry" id="16">
    <field name="lastRequestNumber" id="1" type="int64" description="The venue's"/>
    <field name="sessionId" id="2" type="uint16"/>
  </sbe:message>

  <!-- A request was not sent: a new order or replace that was halted or past its send deadline, a killed order, or a later request of an unsent order.
       In a sequenced session it records a gap fill, which proves nothing: the order is canceled. -->
  <sbe:message name="OrderWithheldEntry" id="17">
    <field name="requestNumber" id="1" type="int64"/>
    <field name="sessionId" id="2" type="uint16"/>
  </sbe:message>

  <!-- Where a staged session connects. A longer address continues in the session's next row. -->
  <sbe:message name="StagedSessionAddress" id="18">
    <field name="addressPart" id="1" type="Name" description="host:port"/>
    <field name="keyGeneration" id="2" type="int32"/>
    <field name="sessionId" id="3" type="uint16"/>
  </sbe:message>

  <!-- A session without this row keeps its pool. -->
  <sbe:message name="StagedPoolMember" id="220">
    <field name="sessionId" id="1" type="uint16"/>
    <field name="poolId" id="2" type="uint16" description="The member that the routes name"/>
    <field name="isStandby" id="3" type="uint8"/>
    <field name="isDraining" id="4" type="uint8"/>
  </sbe:message>

  <!-- Advances journal time when a timer is due and no other entry arrives. -->
  <sbe:message name="TickEntry" id="20">
  </sbe:message>

  <!-- While isLow is not 0, new orders and replaces are denied with CAPACITY. -->
  <sbe:message name="ColdStartEntry" id="75" description="The journal may be an old copy, so the venues must confirm it"/>
  <sbe:message name="DiskSpaceEntry" id="21">
    <field name="isLow" id="1" type="uint8"/>
  </sbe:message>

  <!-- An admin command. It takes effect atomically with the rowCount rows staged under its commandId. -->
  <sbe:message name="CommandEntry" id="30">
    <field name="commandId" id="1" type="int64"/>
    <field name="rowCount" id="2" type="int32"/>
    <field name="type" id="3" type="CommandType"/>
    <field name="scope" id="4" type="HaltScope"/>
    <field name="role" id="5" type="Role"/>
    <field name="targetId" id="6" type="int32" description="A strategy, venue, principal or replica ID, a trading day or a page cursor"/>
    <field name="minKeyGeneration" id="7" type="int32"/>
    <field name="targetName" id="8" type="Name" description="An account or symbol"/>
    <data name="author" id="9" type="Text"/>
    <data name="reason" id="10" type="Text"/>
  </sbe:message>

  <!-- A command from the admin port. The body of its CommandEntry follows these fields, which name the connection's key. -->
  <sbe:message name="AuthenticatedCommandEntry" id="100">
    <field name="keyName" id="1" type="Name"/>
    <field name="keyId" id="2" type="int32"/>
    <field name="generation" id="3" type="int32"/>
    <field name="role" id="4" type="Role"/>
  </sbe:message>

  <!-- A configured strategy key or admin key. -->
  <sbe:message name="StagedKey" id="101">
    <field name="keyName" id="1" type="Name"/>
    <field name="keyId" id="2" type="int32"/>
    <field name="generation" id="3" type="int32"/>
    <field name="role" id="4" type="Role"/>
  </sbe:message>

  <!-- Discards the staged rows. The staged rows that follow belong to commandId. -->
  <sbe:message name="StageBeginEntry" id="31">
    <field name="commandId" id="1" type="int64"/>
  </sbe:message>

  <!-- The rules version and the capacities. -->
  <sbe:message name="StagedSettings" id="32">
    <field name="rulesVersion" id="1" type="int32"/>
    <field name="maxOpenOrders" id="2" type="int32"/>
    <field name="maxReplaceAliases" id="3" type="int32"/>
    <field name="maxAccounts" id="4" type="int32"/>
    <field name="maxSymbols" id="5" type="int32"/>
    <field name="maxStrategies" id="6" type="int32"/>
    <field name="maxPositions" id="7" type="int32"/>
    <field name="maxOrdersPerSecond" id="8" type="int32"/>
    <field name="maxUnansweredRequests" id="9" type="int32"/>
    <field name="maxThrottleWaitMs" id="10" type="int32"/>
  </sbe:message>

  <!-- A venue session of this group. -->
  <sbe:message name="StagedSession" id="33">
    <field name="sessionId" id="1" type="uint16"/>
    <field name="venueId" id="2" type="uint16"/>
    <field name="venueName" id="3" type="Name"/>
  </sbe:message>

  <!-- The account reaches the session's venue through this session. -->
  <sbe:message name="StagedRoute" id="34">
    <field name="account" id="1" type="Name"/>
    <field name="sessionId" id="2" type="uint16"/>
  </sbe:message>

  <!-- A strategy and one account that it may trade. -->
  <sbe:message name="StagedPermission" id="35">
    <field name="account" id="1" type="Name" description="Empty for a strategy without accounts"/>
    <field name="strategyId" id="2" type="uint16"/>
  </sbe:message>

  <!-- The send deadline of a strategy's orders that have none, counted from their admission. -->
  <sbe:message name="StagedSendDeadline" id="142">
    <field name="sendDeadlineMs" id="1" type="int32"/>
    <field name="strategyId" id="2" type="uint16"/>
  </sbe:message>

  <!-- One limit of the firm or of a strategy. From version 3. -->
  <sbe:message name="StagedScopeLimit" id="160">
    <field name="amount" id="1" type="int64"/>
    <field name="typeIndex" id="2" type="uint8" description="Of ScopeLimitType"/>
    <field name="groupId" id="3" type="uint16" description="0 for the limit; otherwise amount is this group's share of it"/>
  </sbe:message>

  <!-- Reference data of one symbol. -->
  <sbe:message name="StagedSymbol" id="36">
    <field name="symbol" id="1" type="Name"/>
    <field name="tickSize" id="2" type="int64"/>
    <field name="lotSize" id="3" type="int64"/>
    <field name="referencePrice" id="4" type="int64"/>
    <field name="priceBandBasisPoints" id="5" type="int32"/>
  </sbe:message>

  <!-- As StagedSymbol, for a symbol with a multiplier or a currency. From version 3. -->
  <sbe:message name="StagedValuedSymbol" id="161">
    <field name="symbol" id="1" type="Name"/>
    <field name="tickSize" id="2" type="int64"/>
    <field name="lotSize" id="3" type="int64"/>
    <field name="referencePrice" id="4" type="int64"/>
    <field name="priceBandBasisPoints" id="5" type="int32"/>
    <field name="multiplier" id="6" type="int64" offset="56" description="In units of 0.0001"/>
    <field name="exchangeRate" id="7" type="int64" description="In units of 0.00000001"/>
    <field name="currency" id="8" type="Name" description="Empty for the currency of the limits"/>
  </sbe:message>

  <!-- As StagedValuedSymbol, for a symbol with SymbolTerms. A multiplier of 0 states no valuation. From version 5. -->
  <sbe:message name="StagedExtendedSymbol" id="213">
    <field name="symbol" id="1" type="Name"/>
    <field name="tickSize" id="2" type="int64"/>
    <field name="lotSize" id="3" type="int64"/>
    <field name="referencePrice" id="4" type="int64"/>
    <field name="priceBandBasisPoints" id="5" type="int32"/>
    <field name="multiplier" id="6" type="int64" offset="56"/>
    <field name="exchangeRate" id="7" type="int64"/>
    <field name="currency" id="8" type="Name"/>
    <field name="priceBandAmount" id="9" type="int64"/>
    <field name="firstTickRow" id="10" type="int32" description="The number of an earlier row, which starts the tick table"/>
    <field name="tickRowCount" id="11" type="uint8"/>
    <field name="scale" id="12" type="uint8"/>
    <field name="allowsNegativePrices" id="13" type="uint8"/>
  </sbe:message>

  <!-- One range of a tick table, which any number of later StagedExtendedSymbol rows can share. From version 5. -->
  <sbe:message name="StagedTickRange" id="214">
    <field name="minPrice" id="1" type="int64"/>
    <field name="tickSize" id="2" type="int64"/>
  </sbe:message>

  <!-- From version 5: a report with more decimal places than the default scale has. The body of an InboundReportEntry follows. -->
  <sbe:message name="ScaledReportEntry" id="215">
    <field name="scale" id="1" type="uint8" description="The code of the Scale of the report's amounts"/>
  </sbe:message>

  <!-- The one row of SET_EXCHANGE_RATE. -->
  <sbe:message name="StagedExchangeRate" id="162">
    <field name="exchangeRate" id="1" type="int64" description="In units of 0.00000001"/>
  </sbe:message>

  <!-- One row of a limits file. An empty cell is -1. -->
  <sbe:message name="StagedLimits" id="37">
    <field name="account" id="1" type="Name"/>
    <field name="symbol" id="2" type="Name" description="* for the account's row"/>
    <field name="maxGrossNotional" id="3" type="int64"/>
    <field name="maxLongPosition" id="4" type="int64"/>
    <field name="maxShortPosition" id="5" type="int64"/>
    <field name="maxOrdersPerSecond" id="6" type="int64"/>
    <field name="maxOrderQuantity" id="7" type="int64"/>
    <field name="maxOrderNotional" id="8" type="int64"/>
  </sbe:message>

  <!-- An opening position. -->
  <sbe:message name="StagedPosition" id="38">
    <field name="account" id="1" type="Name"/>
    <field name="symbol" id="2" type="Name"/>
    <field name="position" id="3" type="int64"/>
  </sbe:message>

  <!-- From version 4: a row of LOAD_POSITIONS that 'positions set' has derived. It starts with the fields of a StagedPosition. -->
  <sbe:message name="StagedCurrentPosition" id="194">
    <field name="account" id="1" type="Name"/>
    <field name="symbol" id="2" type="Name"/>
    <field name="position" id="3" type="int64" description="The opening quantity"/>
    <field name="filledQuantity" id="4" type="int64" description="The sum of the day's executions in this group when the client read it"/>
    <field name="isKept" id="5" type="uint8" description="Another group books the change, so position is ignored"/>
  </sbe:message>

  <!-- From version 5: the last row of a position load that states which executions it includes. -->
  <sbe:message name="StagedCutoff" id="230">
    <field name="timeNs" id="1" type="int64" description="Unix time, by the venues' clocks"/>
    <field name="queryIndex" id="2" type="int64" description="The rows include the later executions up to this journal index"/>
    <field name="isComplete" id="3" type="uint8" description="The cutoff is also that of the positions without a row"/>
  </sbe:message>

  <!-- Follows the last staged row. Adds the names and positions that the next rowCount rows need, unless a row is invalid. -->
  <sbe:message name="StagePrepareEntry" id="39">
    <field name="rowCount" id="1" type="uint8"/>
  </sbe:message>

  <!-- This group's part in the exchange of allocations. -->
  <sbe:message name="StagedSharing" id="50">
    <field name="maxWaitMs" id="1" type="int32"/>
    <field name="groupId" id="2" type="uint16"/>
  </sbe:message>

  <!-- One of the groups that share an account's limits. The account's first row names its home group. -->
  <sbe:message name="StagedAccountGroup" id="51">
    <field name="account" id="1" type="Name"/>
    <field name="groupId" id="2" type="uint16"/>
  </sbe:message>

  <!-- A message from another group, in the same form as on the wire. Ignored unless it has the next number. -->
  <sbe:message name="AllocationEntry" id="52">
    <field name="number" id="1" type="int64"/>
    <field name="groupId" id="2" type="uint16" description="The sender"/>
    <field name="kind" id="3" type="AllocationKind"/>
    <field name="limitType" id="4" type="uint8" description="0 gross notional, 1 long, 2 short, 3 order rate"/>
    <field name="tradingDay" id="5" type="int32" description="The latest that the sender knows of"/>
    <field name="amount" id="6" type="int64"/>
    <field name="limitAmount" id="7" type="int64" description="In the answer to a demand: the firm-wide limit"/>
    <field name="usageElsewhere" id="8" type="int64" description="In the answer to a demand: what other groups hold"/>
    <field name="account" id="9" type="Name"/>
    <field name="symbol" id="10" type="Name" description="Empty for the whole account"/>
  </sbe:message>

  <!-- Another group has applied this group's messages up to number. Also a wire message. -->
  <sbe:message name="AllocationConfirmationEntry" id="53">
    <field name="number" id="1" type="int64"/>
    <field name="groupId" id="2" type="uint16" description="The sender"/>
  </sbe:message>

  <!-- Another group was restored, so both number their messages anew. Also a wire message. -->
    <sbe:message name="PeerGenerationEntry" id="78">
        <field name="journalGeneration" id="1" type="int64"/>
        <field name="groupId" id="2" type="uint16" description="The sender"/>
    </sbe:message>

    <!-- From version 4. A group offers a moved account's execution to the others, and the holder returns it as booked. -->
    <sbe:message name="MovedExecutionEntry" id="228">
        <field name="transferId" id="1" type="int64"/>
        <field name="positionChange" id="2" type="int64"/>
        <field name="account" id="3" type="Name"/>
        <field name="symbol" id="4" type="Name"/>
        <field name="clientOrderId" id="7" type="int64"/>
        <field name="executionId" id="8" type="int64"/>
        <field name="price" id="9" type="int64"/>
        <field name="tradingDay" id="12" type="int32" description="The order's"/>
        <field name="strategyId" id="10" type="uint16" description="0 if the strategy has got the event in the former group"/>
        <field name="groupId" id="5" type="uint16" description="The sender"/>
        <field name="isBooked" id="6" type="uint8"/>
        <field name="side" id="11" type="Side"/>
    </sbe:message>

    <!-- A ColdStartEntry whose journal continues a backup. It activates version 3, and starts a journal generation. -->
    <sbe:message name="RestoreEntry" id="76">
    </sbe:message>

    <!-- From version 4. What the event history has about the held execution with this number. -->
    <sbe:message name="ExecutionLookupEntry" id="210">
        <field name="number" id="1" type="int64"/>
        <field name="orderId" id="2" type="int64" description="0, as is every later field, if the history lacks the order"/>
        <field name="currentId" id="3" type="int64"/>
        <field name="orderKey" id="4" type="int64" description="The account, symbol and side, as OrderKeys packs them"/>
        <field name="filledQuantity" id="5" type="int64"/>
        <field name="latestExecutionId" id="6" type="int64" description="The referenced execution or its last correction; 0 for none"/>
        <field name="latestQuantity" id="7" type="int64"/>
        <field name="latestPrice" id="8" type="int64" description="Without such an execution, the lowest price of the fills without an ID"/>
        <field name="recoveredQuantity" id="12" type="int64" description="The sum of the fills without an execution ID"/>
        <field name="strategyId" id="9" type="uint16"/>
        <field name="isLatestBusted" id="10" type="uint8"/>
        <field name="isBooked" id="11" type="uint8" description="The order has a fill with the held one's ID and terms"/>
    </sbe:message>

    <!-- From version 5. The primary has stopped the adapter of a session that a restore has paused, and may start it again. -->
    <sbe:message name="SessionResumeEntry" id="241">
        <field name="sessionId" id="1" type="uint16"/>
    </sbe:message>

    <!-- A fill or a bust in a venue's statement. -->
    <sbe:message name="StagedExecution" id="211">
        <field name="clientOrderId" id="1" type="int64" description="Any ID of the order"/>
        <field name="quantity" id="2" type="int64"/>
        <field name="price" id="3" type="int64"/>
        <field name="tradingDay" id="4" type="int32" description="The order's"/>
        <field name="strategyId" id="5" type="uint16"/>
        <field name="isBust" id="6" type="uint8"/>
        <field name="executionId" id="7" type="VenueExecutionId" description="The fill's, also in its bust"/>
        <field name="venueTimeNs" id="8" type="int64" description="0 if the statement omits it"/>
    </sbe:message>

    <!-- What the statement says about the order of the preceding StagedExecution, in case a restore has lost it. -->
    <sbe:message name="StagedOrder" id="240">
        <field name="venueId" id="1" type="uint16"/>
        <field name="side" id="2" type="Side"/>
        <field name="account" id="3" type="Name"/>
        <field name="symbol" id="4" type="Name"/>
    </sbe:message>

    <!-- What the event history has of the order and the execution in a row of an import. -->
    <sbe:message name="ImportLookupEntry" id="212">
        <field name="number" id="1" type="int64"/>
        <field name="orderId" id="2" type="int64" description="0, as is every later field, if the history lacks the order"/>
        <field name="versionId" id="3" type="int64" description="The row's ID or, if that is a cancel's, the order's last one"/>
        <field name="orderKey" id="4" type="int64" description="The account, symbol and side, as OrderKeys packs them"/>
        <field name="quantity" id="5" type="int64" description="The execution's; 0 if it is not booked"/>
        <field name="price" id="6" type="int64"/>
        <field name="recoveredQuantity" id="7" type="int64" description="What remains of the fills without an execution ID"/>
        <field name="recoveredPrice" id="8" type="int64" description="The lowest price of those fills"/>
        <field name="unfilledQuantity" id="9" type="int64" description="The order's highest quantity, less its net fills with an ID"/>
        <field name="venueId" id="10" type="uint16"/>
        <field name="isBusted" id="11" type="uint8"/>
        <field name="hasBust" id="12" type="uint8" description="Some execution of the order is busted or corrected"/>
        <field name="hasPaddedId" id="13" type="uint8" description="A fill has the row's terms, and its ID after leading zeros"/>
        <field name="hasUnroundedId" id="14" type="uint8" description="A fill has the row's terms, and an ID that rounds to the row's"/>
        <field name="fillIndex" id="15" type="int64" description="The journal index of the execution's fill; 0 if it is not booked"/>
        <field name="lacksAck" id="16" type="uint8" description="The history has the execution, but a restore has lost its order"/>
        <field name="firstFillIndex" id="17" type="int64" description="The journal index of the order's first fill with an ID; 0 if none is unbusted"/>
    </sbe:message>

    <!-- The highest client order ID that a venue has received from a strategy on tradingDay. -->
    <sbe:message name="UsedIdEntry" id="77">
        <field name="clientOrderId" id="1" type="int64"/>
        <field name="tradingDay" id="2" type="int32"/>
        <field name="strategyId" id="3" type="uint16"/>
        <field name="sessionId" id="4" type="uint16"/>
    </sbe:message>

    <!-- Activates a version, unless it or a later one is active. -->
  <sbe:message name="VersionEntry" id="60">
    <field name="version" id="1" type="uint16"/>
  </sbe:message>

  <!-- The venue's own last request number, before a SessionReconciledEntry that counts more requests as received. -->
  <sbe:message name="VenueRequestNumberEntry" id="130">
    <field name="lastRequestNumber" id="1" type="int64"/>
    <field name="sessionId" id="2" type="uint16"/>
  </sbe:message>

  <!-- From version 3. A connection event of a sequenced session, with the primary's settings. The first one makes the session sequenced. -->
  <sbe:message name="SessionControlEntry" id="180">
    <field name="logonNumber" id="1" type="int64" description="With the epoch of the batch, it names a new connection"/>
    <field name="heartbeatIntervalMs" id="2" type="int32"/>
    <field name="reportTimeoutMs" id="3" type="int32"/>
    <field name="maxRequestsPerSecond" id="4" type="int32" description="0 for no throttle"/>
    <field name="sessionId" id="5" type="uint16"/>
    <field name="type" id="6" type="SessionControlType"/>
    <field name="resetPolicy" id="7" type="SequenceResetPolicy"/>
    <field name="mainSessionId" id="8" type="uint16" description="Only version 4 reads it"/>
  </sbe:message>

  <!-- From version 3. A message from the venue of a sequenced session. InboundMessage describes the fields. -->
  <sbe:message name="InboundMessageEntry" id="181">
    <field name="argument" id="1" type="int64" description="For a type that names an order: the client order ID"/>
    <field name="transactTimeNs" id="2" type="int64"/>
    <field name="sequenceNumber" id="3" type="uint32"/>
    <field name="tradingDay" id="4" type="int32"/>
    <field name="sessionId" id="5" type="uint16"/>
    <field name="strategyId" id="6" type="uint16"/>
    <field name="type" id="7" type="InboundType"/>
    <field name="isPossibleDuplicate" id="8" type="uint8"/>
    <field name="reason" id="9" type="Reason"/>
    <field name="side" id="10" type="Side"/>
    <group name="terms" id="11" description="One element for an execution or a restatement, otherwise none">
      <field name="executionId" id="12" type="int64"/>
      <field name="referencedExecutionId" id="13" type="int64"/>
      <field name="quantity" id="14" type="int64"/>
      <field name="price" id="15" type="int64"/>
      <field name="accountId" id="16" type="int32"/>
      <field name="symbolId" id="17" type="int32"/>
      <field name="isPossibleResend" id="23" type="uint8"/>
    </group>
    <data name="venueOrderId" id="18" type="Text"/>
    <data name="venueExecutionId" id="19" type="Text"/>
    <data name="text" id="20" type="Text"/>
    <data name="unknownAccount" id="21" type="Text"/>
    <data name="unknownSymbol" id="22" type="Text"/>
  </sbe:message>

  <!-- From version 4. The order's state in a report, followed by the body of an InboundMessageEntry.
       A resent acceptance or Pending New ends with one flag byte and, if that is not 0, OrderInstructions. -->
  <sbe:message name="InboundReportEntry" id="200">
    <field name="requestClientOrderId" id="1" type="int64"/>
    <field name="originalClientOrderId" id="2" type="int64"/>
    <field name="orderQuantity" id="3" type="int64"/>
    <field name="orderPrice" id="4" type="int64"/>
    <field name="cumulativeQuantity" id="5" type="int64"/>
    <field name="leavesQuantity" id="6" type="int64"/>
    <field name="averagePrice" id="7" type="int64"/>
    <field name="requestTradingDay" id="8" type="int32" description="0 if the ClOrdID is absent or foreign"/>
    <field name="originalTradingDay" id="9" type="int32" description="0 if the OrigClOrdID is absent or foreign"/>
    <field name="rejectCode" id="10" type="int32"/>
    <field name="requestStrategyId" id="11" type="uint16"/>
    <field name="originalStrategyId" id="12" type="uint16"/>
    <field name="orderStatus" id="13" type="VenueOrderStatus"/>
    <field name="isPossibleResend" id="14" type="uint8"/>
  </sbe:message>

  <!-- From version 5. What the orders of a session's venue may have, beyond the terms of version 4. -->
  <sbe:message name="VenueFeaturesEntry" id="205">
    <field name="featureMask" id="1" type="int32" description="The bits of OrderFeature"/>
    <field name="maxOrdersWithExtraFields" id="3" type="int32"/>
    <field name="extraTags" id="4" type="TagList" description="The tags that ExtraFields may have, padded with 0"/>
    <field name="sessionId" id="2" type="uint16"/>
  </sbe:message>
</sbe:messageSchema>
