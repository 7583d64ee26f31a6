<?xml version="1.0" encoding="UTF-8"?>
<!-- Types shared by every schema. Enum codes are stored and sent, so they are never reused or renumbered. -->
<types>
  <!-- SBE requires this composite. It is never encoded: a message is preceded by the 4-byte frame header instead. -->
  <composite name="messageHeader">
    <type name="blockLength" primitiveType="uint16"/>
    <type name="templateId" primitiveType="uint16"/>
    <type name="schemaId" primitiveType="uint16"/>
    <type name="version" primitiveType="uint16"/>
  </composite>
  <composite name="groupSizeEncoding">
    <type name="blockLength" primitiveType="uint16"/>
    <type name="numInGroup" primitiveType="uint16"/>
  </composite>
  <composite name="Text">
    <type name="length" primitiveType="uint16"/>
    <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
  </composite>
  <type name="Name" primitiveType="char" length="24" characterEncoding="US-ASCII" description="Padded with NUL"/>
  <type name="TagList" primitiveType="uint16" length="64"/>
  <enum name="Side" encodingType="uint8">
    <validValue name="BUY">1</validValue>
    <validValue name="SELL">2</validValue>
    <validValue name="SELL_SHORT" description="From version 3. Every limit counts it as a sell">3</validValue>
  </enum>
  <enum name="TimeInForce" encodingType="uint8">
    <validValue name="DAY">1</validValue>
    <validValue name="IOC">2</validValue>
    <validValue name="FOK" description="From version 3">3</validValue>
    <validValue name="AT_THE_OPEN" description="From version 5">4</validValue>
    <validValue name="AT_THE_CLOSE" description="From version 5">5</validValue>
  </enum>
  <composite name="OrderInstructions" description="The optional terms of a new order, from version 3. Zero is every default.">
    <type name="traderTag" primitiveType="char" length="16" characterEncoding="US-ASCII"/>
    <type name="algorithmTag" primitiveType="char" length="16" characterEncoding="US-ASCII"/>
    <type name="userTag" primitiveType="char" length="16" characterEncoding="US-ASCII"/>
    <type name="flags" primitiveType="uint8" description="Bit 0: post-only. OrderTypeFields defines the others, and the last two fields, from version 5."/>
    <type name="scale" primitiveType="uint8" description="The code of the Scale of the order's amounts, which must be its symbol's"/>
    <type name="displayQuantity" primitiveType="uint8" length="6" description="An unsigned integer; 0 displays the whole order"/>
    <type name="stopPriceOrPegOffset" primitiveType="int64"/>
  </composite>
  <enum name="Role" encodingType="uint8">
    <validValue name="REPLICA">1</validValue>
    <validValue name="STRATEGY">2</validValue>
    <validValue name="VENUE_TRADE">3</validValue>
    <validValue name="VENUE_CANCEL">4</validValue>
    <validValue name="ADMIN_VIEW">5</validValue>
    <validValue name="ADMIN_RISK">6</validValue>
    <validValue name="ADMIN_OPERATE">7</validValue>
    <validValue name="GROUP">8</validValue>
    <validValue name="OBSERVER" description="Reads the events of the strategy with its principal ID and key generation">9</validValue>
  </enum>
  <enum name="EventType" encodingType="uint8">
    <validValue name="ACKED">1</validValue>
    <validValue name="DENIED">2</validValue>
    <validValue name="ACCEPTED">3</validValue>
    <validValue name="REJECTED">4</validValue>
    <validValue name="FILLED">5</validValue>
    <validValue name="CANCELED">6</validValue>
    <validValue name="BUSTED">7</validValue>
    <validValue name="REPLACED">8</validValue>
    <validValue name="REPLACE_REJECTED">9</validValue>
    <validValue name="CANCEL_REJECTED">10</validValue>
    <validValue name="ID_CONFLICT">11</validValue>
    <validValue name="SESSION_DOWN">12</validValue>
    <validValue name="SESSION_UP">13</validValue>
    <validValue name="DAY_CLOSED">14</validValue>
    <validValue name="NOTE" description="From version 5: what the strategy has stored with a Note">15</validValue>
  </enum>
  <enum name="Reason" encodingType="uint8">
    <validValue name="NONE">0</validValue>
    <validValue name="NOTIONAL_LIMIT">1</validValue>
    <validValue name="POSITION_LIMIT">2</validValue>
    <validValue name="RATE_LIMIT">3</validValue>
    <validValue name="ORDER_LIMIT">4</validValue>
    <validValue name="INVALID_ORDER">5</validValue>
    <validValue name="UNKNOWN_ORDER">6</validValue>
    <validValue name="SESSION_DOWN">7</validValue>
    <validValue name="CAPACITY">8</validValue>
    <validValue name="HALTED">9</validValue>
    <validValue name="NOT_PERMITTED">10</validValue>
    <validValue name="DAY_CLOSED">11</validValue>
    <validValue name="CANCEL_PENDING">12</validValue>
    <validValue name="TOO_MANY_REPLACES">13</validValue>
    <validValue name="ALLOCATION_UNAVAILABLE">14</validValue>
    <validValue name="VENUE_THROTTLE">15</validValue>
    <validValue name="LIMIT_MISSING">16</validValue>
    <validValue name="VENUE_BREAK">17</validValue>
    <validValue name="REPLACE_CAPACITY">18</validValue>
    <validValue name="OPEN_NOTIONAL_LIMIT">24</validValue>
    <validValue name="REDUCE_ONLY">25</validValue>
    <validValue name="STRATEGY_RATE_LIMIT">26</validValue>
    <validValue name="FIRM_LIMIT">27</validValue>
    <validValue name="SELF_TRADE">28</validValue>
    <validValue name="ORDER_TOO_OLD">36</validValue>
    <validValue name="CANCEL_REQUESTED">40</validValue>
    <validValue name="CANCEL_ALL">41</validValue>
    <validValue name="KILL_SWITCH">42</validValue>
    <validValue name="STRATEGY_DISCONNECTED">43</validValue>
    <validValue name="SEND_DEADLINE">44</validValue>
    <validValue name="UNSENT">45</validValue>
    <validValue name="UNANSWERED_REQUEST">46</validValue>
    <validValue name="IOC_EXPIRED">60</validValue>
    <validValue name="DAY_EXPIRED">61</validValue>
    <validValue name="VENUE_UNSOLICITED">62</validValue>
    <validValue name="VENUE_DISCONNECT">63</validValue>
    <validValue name="VENUE_DIRECT_CANCEL">64</validValue>
    <validValue name="VENUE_REJECTED">65</validValue>
    <validValue name="VENUE_PRICE_BAND">66</validValue>
    <validValue name="TOO_LATE">67</validValue>
    <validValue name="VENUE_POST_ONLY">68</validValue>
    <validValue name="PREVIOUS_DAY">80</validValue>
    <validValue name="CORRECTION">81</validValue>
    <validValue name="TARGET_ID_EVICTED">87</validValue>
    <validValue name="VENUE_QUANTITY_UNKNOWN">104</validValue>
    <validValue name="REPLACE_SUPERSEDED">111</validValue>
  </enum>
  <enum name="LogoutReason" encodingType="uint8">
    <validValue name="NOT_PRIMARY">1</validValue>
    <validValue name="SESSION_SUPERSEDED">2</validValue>
    <validValue name="WRONG_TRADING_DAY">3</validValue>
    <validValue name="INVALID_SEQUENCE">4</validValue>
    <validValue name="UNKNOWN_STRATEGY">5</validValue>
    <validValue name="KEY_REVOKED">6</validValue>
    <validValue name="PROTOCOL_ERROR">7</validValue>
  </enum>
  <set name="LogonFlags" encodingType="uint8">
    <choice name="observer" description="Receives events, sends no request and supersedes no instance">0</choice>
    <choice name="stateImage" description="Starts from a state image instead of lastSequence">1</choice>
    <choice name="cancelOnDisconnect">2</choice>
    <choice name="manual" description="An operator's logon, which neither sets nor stops cancel-on-disconnect">3</choice>
    <choice name="cache" description="Receives risk notices, and every execution as a NamedExecutionEvent">4</choice>
    <choice name="executionHistory" description="Receives only the executions between lastSequence and the logon">5</choice>
    <choice name="yielding" description="Is refused instead of superseding a running instance that is not manual">6</choice>
    <choice name="sameGeneration" description="Journal only: the client has stated the current journal generation">7</choice>
  </set>
</types>
