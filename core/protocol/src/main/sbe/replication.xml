<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
                   package="com.rakestone.protocol.sbe" id="5" version="0" byteOrder="littleEndian"
                   description="Messages between the replicas of a group">
  <xi:include href="types.xml"/>
  <!-- In every message the int64 fields come first and, except for a digest, lie in [0, 2^62). -->
  <types>
    <type name="MemberValues" primitiveType="int64" length="7"/>
    <type name="VoterAddressValues" primitiveType="int64" length="3"/>
    <type name="AddedMemberValues" primitiveType="int64" length="16"/>
    <enum name="ReplicaRole" encodingType="uint8">
      <validValue name="RECOVERING">1</validValue>
      <validValue name="STANDBY">2</validValue>
      <validValue name="CANDIDATE">3</validValue>
      <validValue name="PRIMARY">4</validValue>
      <validValue name="STOPPED">5</validValue>
      <validValue name="LEARNER" description="Never sent by a voter">6</validValue>
    </enum>
    <enum name="StreamResult" encodingType="uint8">
      <validValue name="ACCEPTED" description="The position matches, and batches follow">1</validValue>
      <validValue name="DIVERGED" description="(epoch, index) is the source's last position that can match">2</validValue>
      <validValue name="PRUNED" description="The requester needs a snapshot at or after index">3</validValue>
      <validValue name="ENDED" description="The source cannot serve the stream">4</validValue>
    </enum>
    <set name="ReplicaFlags" encodingType="uint8">
      <choice name="memoryDurability">0</choice>
      <choice name="faulty" description="Is known to have lost data, and has not completed recovery">1</choice>
      <choice name="healthy" description="Is able to lead">2</choice>
      <choice name="lagging" description="Its lag exceeds the limit">3</choice>
      <choice name="strategiesConnected">4</choice>
      <choice name="impaired" description="Low disk space, or a stalled event file or admin thread">5</choice>
      <choice name="stateConfirmed" description="A peer has computed the same state digest">6</choice>
      <choice name="commandsBlocked" description="Its admin port serves no new connection. Never set before 0.4.0.">7</choice>
    </set>
  </types>

  <!-- The first frame in each direction. Nothing follows until the peer's has arrived; then MemberReport is first. -->
  <sbe:message name="PeerHello" id="1">
    <field name="incarnation" id="1" type="int64"/>
    <field name="addressHash" id="75" type="int64" description="Of the sender's replication address in its own configuration"/>
    <field name="groupId" id="2" type="uint16"/>
    <field name="replicaId" id="3" type="uint8"/>
    <field name="flags" id="4" type="ReplicaFlags"/>
    <field name="minVersion" id="5" type="uint16" description="The versions that the sender's build supports"/>
    <field name="maxVersion" id="6" type="uint16"/>
  </sbe:message>

  <!-- Sent by every role to each peer, periodically and after each transition. -->
  <sbe:message name="PeerHeartbeat" id="2">
    <field name="activeEpoch" id="1" type="int64" description="The epoch that the sender leads, campaigns for or follows, or 0"/>
    <field name="highestEpoch" id="2" type="int64" description="The highest epoch that the sender has synced or heard of"/>
    <field name="lastEpoch" id="3" type="int64"/>
    <field name="lastIndex" id="4" type="int64"/>
    <field name="commitIndex" id="5" type="int64"/>
    <field name="appliedIndex" id="6" type="int64"/>
    <field name="snapshotIndex" id="7" type="int64"/>
    <field name="journalTimeNs" id="11" type="int64" description="The journal time of a batch that the sender sealed now"/>
    <field name="lagNs" id="12" type="int64"/>
    <field name="meanLagNs" id="170" type="int64"/>
    <field name="syncedIndex" id="171" type="int64"/>
    <field name="heartbeatNumber" id="180" type="int64" description="Counts from 1 on each connection"/>
    <field name="echoedHeartbeatNumber" id="181" type="int64" description="Of the last heartbeat that the sender received"/>
    <field name="quorumRoundTripNs" id="182" type="int64" description="To the farthest member of the sender's nearest quorum"/>
    <field name="stallTimeNs" id="183" type="int64" description="The total time in which the sender's process did not run"/>
    <field name="syncDelayNs" id="185" type="int64" description="How long the sender's entries wait for their sync"/>
    <field name="requestDelayNs" id="184" type="int64" description="How long a primary's requests wait until they are applied"/>
    <field name="primaryPriority" id="186" type="uint8" description="From the sender's own configuration"/>
    <field name="venueCount" id="8" type="uint16"/>
    <field name="role" id="9" type="ReplicaRole"/>
    <field name="flags" id="10" type="ReplicaFlags"/>
  </sbe:message>

  <!-- From a recovering replica. Answered in any role. -->
  <sbe:message name="PositionRequest" id="3">
    <field name="requestId" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="PositionReply" id="4">
    <field name="requestId" id="1" type="int64"/>
    <field name="promisedEpoch" id="2" type="int64"/>
    <field name="lastEpoch" id="3" type="int64"/>
    <field name="lastIndex" id="4" type="int64"/>
    <field name="flags" id="5" type="ReplicaFlags"/>
  </sbe:message>

  <!-- Repeated until it is granted. A refusal has no reply. -->
  <sbe:message name="PreVoteRequest" id="5">
    <field name="requestId" id="1" type="int64"/>
    <field name="meanLagNs" id="170" type="int64" description="At the time when the sender lost its primary"/>
    <field name="lastEpoch" id="2" type="int64"/>
    <field name="lastIndex" id="3" type="int64"/>
    <field name="flags" id="4" type="ReplicaFlags"/>
  </sbe:message>

  <sbe:message name="PreVoteGrant" id="6">
    <field name="requestId" id="1" type="int64"/>
    <field name="promisedEpoch" id="2" type="int64"/>
  </sbe:message>

  <!-- Sent once the candidate has synced the epoch. A grant is sent once the voter has. -->
  <sbe:message name="VoteRequest" id="7">
    <field name="epoch" id="1" type="int64"/>
    <field name="lastEpoch" id="2" type="int64"/>
    <field name="lastIndex" id="3" type="int64"/>
  </sbe:message>

  <sbe:message name="VoteGrant" id="8">
    <field name="epoch" id="1" type="int64"/>
  </sbe:message>

  <!-- Release 0.4.0 sends it before a VoteGrant. Later releases ignore it. -->
  <sbe:message name="PrimaryClockReport" id="21">
    <field name="epoch" id="1" type="int64" description="Of the vote"/>
    <field name="primaryEpoch" id="2" type="int64"/>
    <field name="wallClockTimeNs" id="3" type="int64" description="The current time on that primary's wall clock"/>
  </sbe:message>

  <sbe:message name="VoteRefusal" id="9">
    <field name="epoch" id="1" type="int64"/>
  </sbe:message>

  <!-- Follows the primary's last batch. The standby campaigns without a pre-vote. -->
  <sbe:message name="HandoverRequest" id="10">
    <field name="epoch" id="1" type="int64"/>
  </sbe:message>

  <!-- Asks for the batches after a position, and replaces the sender's earlier stream. -->
  <sbe:message name="StreamRequest" id="11">
    <field name="streamId" id="1" type="int64"/>
    <field name="primaryEpoch" id="2" type="int64" description="The epoch that the source must lead, or 0 for a recovery copy and for a learner, which gets only committed batches"/>
    <field name="matchEpoch" id="3" type="int64"/>
    <field name="matchIndex" id="4" type="int64"/>
    <field name="requiredEpoch" id="5" type="int64" description="With requiredIndex, the lowest acceptable position of the source"/>
    <field name="requiredIndex" id="6" type="int64"/>
  </sbe:message>

  <!-- Answers a StreamRequest. PRUNED and ENDED also terminate an accepted stream. -->
  <sbe:message name="StreamReply" id="12">
    <field name="streamId" id="1" type="int64"/>
    <field name="epoch" id="2" type="int64"/>
    <field name="index" id="3" type="int64"/>
    <field name="result" id="4" type="StreamResult"/>
  </sbe:message>

  <!-- One journal batch follows the fields. -->
  <sbe:message name="StreamBatch" id="13">
    <field name="streamId" id="1" type="int64"/>
    <field name="commitIndex" id="2" type="int64"/>
  </sbe:message>

  <!-- The standby holds the primary's journal up to durableIndex. -->
  <sbe:message name="StreamAck" id="14">
    <field name="streamId" id="1" type="int64"/>
    <field name="durableIndex" id="2" type="int64"/>
  </sbe:message>

  <sbe:message name="StreamCancel" id="15">
    <field name="streamId" id="1" type="int64"/>
  </sbe:message>

  <!-- From protocol 3. Precedes a transfer's first request. The int64 hashes of the files to omit follow the fields. -->
  <sbe:message name="SnapshotFileOffer" id="30">
    <field name="transferId" id="1" type="int64"/>
  </sbe:message>

  <!-- Asks for one more chunk. A new transferId starts a transfer of the latest snapshot. -->
  <sbe:message name="SnapshotChunkRequest" id="16">
    <field name="transferId" id="1" type="int64"/>
    <field name="minimumIndex" id="2" type="int64"/>
    <field name="maxLength" id="3" type="int32"/>
  </sbe:message>

  <!-- The next bytes of the transfer follow the fields. -->
  <sbe:message name="SnapshotChunk" id="17">
    <field name="transferId" id="1" type="int64"/>
    <field name="totalLength" id="2" type="int64"/>
  </sbe:message>

  <!-- The source has no intact snapshot at or after minimumIndex. -->
  <sbe:message name="SnapshotUnavailable" id="18">
    <field name="transferId" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="SnapshotCancel" id="19">
    <field name="transferId" id="1" type="int64"/>
  </sbe:message>

  <!-- The digest of the sender's state after the entry at index. -->
  <sbe:message name="StateDigestReport" id="20">
    <field name="index" id="1" type="int64"/>
    <field name="digest" id="2" type="int64"/>
    <field name="isReply" id="3" type="uint8" description="If 0, a receiver that has a digest at index replies with it"/>
    <field name="isConfirmed" id="4" type="uint8" description="A quorum of the voters other than the receiver has this digest"/>
  </sbe:message>

  <!-- The sender's synced member table. It directly follows PeerHello, and is sent again after each change. -->
  <sbe:message name="PeerHelloExtension" id="240" description="Follows a PeerHello in its frame. Builds before 0.4.0 omit it, and ignore it.">
    <field name="maxHeapBytes" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="MemberReport" id="75">
    <field name="values" id="1" type="MemberValues"/>
  </sbe:message>

  <sbe:message name="MemberReportExtension" id="241" description="Follows a MemberReport in its frame. Builds before 0.4.0 omit it, and ignore it.">
    <field name="voterAddresses" id="1" type="VoterAddressValues"/>
  </sbe:message>

  <sbe:message name="MemberReportAddedMembers" id="250" description="Follows a MemberReportExtension. Builds up to 0.4.0 omit it, and ignore it.">
    <field name="values" id="1" type="AddedMemberValues"/>
  </sbe:message>

  <sbe:message name="PeerHelloVoters" id="251" description="Follows a PeerHelloExtension. Builds up to 0.4.0 omit it, and have three voters.">
    <field name="voterCount" id="1" type="uint8"/>
  </sbe:message>

  <!-- From a replica that stops for a planned reboot, to one peer. That peer returns it after each later hello. -->
  <sbe:message name="RebootTicketReport" id="253">
    <field name="generation" id="1" type="int64"/>
    <field name="promisedEpoch" id="2" type="int64"/>
    <field name="lastEpoch" id="3" type="int64"/>
    <field name="lastIndex" id="4" type="int64"/>
    <field name="membersRevision" id="5" type="int64"/>
    <field name="replicaId" id="6" type="uint8" description="The replica whose disk it describes"/>
  </sbe:message>

  <!-- The only frame on a connection with the fence key. A receiver of an earlier journal generation stops for good. -->
  <sbe:message name="FenceNotice" id="252">
    <field name="promisedEpoch" id="1" type="int64"/>
  </sbe:message>
</sbe:messageSchema>
