<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
                   package="com.rakestone.protocol.sbe" id="6" version="0" byteOrder="littleEndian"
                   description="Headers and records of stored files">
  <xi:include href="types.xml"/>
  <types>
    <type name="StoredMemberValues" primitiveType="int64" length="7"/>
    <type name="StoredVoterAddressValues" primitiveType="int64" length="3"/>
    <type name="StoredAddedMemberValues" primitiveType="int64" length="16"/>
  </types>
  <sbe:message name="BatchHeader" id="1" description="Precedes the entry frames of a batch">
    <field name="checksum" id="1" type="int32" description="CRC32C of the rest of the batch"/>
    <field name="batchLength" id="2" type="int32" description="Header included"/>
    <field name="epoch" id="3" type="int64"/>
    <field name="firstIndex" id="4" type="int64"/>
    <field name="journalTimeNs" id="5" type="int64"/>
    <field name="wallClockTimeNs" id="6" type="int64"/>
    <field name="entryCount" id="7" type="uint16"/>
  </sbe:message>
  <sbe:message name="JournalBlockHeader" id="2" description="Starts every write to a segment, at a sector boundary">
    <field name="checksum" id="1" type="int32" description="CRC32C of the rest of this header"/>
    <field name="previousChecksum" id="2" type="int32" description="Of the preceding block; 0 at the segment's start"/>
    <field name="payloadChecksum" id="3" type="int32"/>
    <field name="payloadLength" id="4" type="int32"/>
    <field name="segmentNumber" id="5" type="int64" description="Identifies stale blocks in a recycled file"/>
    <field name="syncedIndex" id="6" type="int64" description="Synced before this write; the payload continues from it"/>
  </sbe:message>
  <sbe:message name="SegmentHeader" id="3" description="The payload of a segment's first block">
    <field name="formatVersion" id="1" type="int32"/>
    <field name="groupId" id="2" type="int32"/>
    <field name="clusterId" id="3" type="int64"/>
    <field name="previousEpoch" id="4" type="int64"/>
    <field name="previousIndex" id="5" type="int64" description="The index before the segment's first entry"/>
    <field name="journalTimeNs" id="6" type="int64" description="At least the journal time at previousIndex"/>
    <field name="keptIndex" id="7" type="int64" description="Entries above it in earlier segments are truncated"/>
    <field name="previousSegmentLength" id="8" type="int64" description="Bytes written to the preceding segment"/>
    <group name="epochStarts" id="9" description="The epochs that started in the preceding segment">
      <field name="epoch" id="10" type="int64"/>
      <field name="firstIndex" id="11" type="int64"/>
    </group>
  </sbe:message>
  <sbe:message name="MetadataSlot" id="4" description="One of the two alternating sectors of the metadata file">
    <field name="checksum" id="1" type="int32" description="CRC32C of the rest of the slot"/>
    <field name="formatVersion" id="2" type="int32"/>
    <field name="updateNumber" id="3" type="int64"/>
    <field name="clusterId" id="4" type="int64"/>
    <field name="promisedEpoch" id="5" type="int64"/>
    <field name="groupId" id="6" type="int32"/>
    <field name="replicaId" id="7" type="int32"/>
    <field name="rebuilding" id="8" type="int8"/>
    <field name="cleanStop" id="9" type="int8"/>
  </sbe:message>
  <sbe:message name="MetadataMembers" id="75" description="Follows a MetadataSlot in its sector. Version 1 wrote zeros there.">
    <field name="checksum" id="1" type="int32" description="CRC32C of the rest of this record"/>
    <field name="values" id="2" type="StoredMemberValues" description="The member table"/>
    <field name="exclusion" id="3" type="int8"/>
  </sbe:message>
  <sbe:message name="MetadataVoterAddresses" id="241" description="Follows MetadataMembers. Builds before 0.4.0 write zeros there, and ignore it.">
    <field name="checksum" id="1" type="int32" description="CRC32C of the rest of this record"/>
    <field name="values" id="2" type="StoredVoterAddressValues"/>
  </sbe:message>
  <sbe:message name="MetadataAddedMembers" id="250" description="Follows MetadataVoterAddresses. Builds up to 0.4.0 write zeros there, and ignore it.">
    <field name="checksum" id="1" type="int32" description="CRC32C of the rest of this record"/>
    <field name="values" id="2" type="StoredAddedMemberValues"/>
  </sbe:message>
  <sbe:message name="CommitPosition" id="242" description="The file commit.position">
    <field name="checksum" id="1" type="int32" description="CRC32C of the rest of this record"/>
    <field name="epoch" id="2" type="int64"/>
    <field name="lastIndex" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="ArchiveOwner" id="243" description="A skippable LZ4 frame that ends an archive. Builds before 0.4.0 omit it, and ignore it.">
    <field name="frameMagic" id="1" type="int32"/>
    <field name="contentLength" id="2" type="int32"/>
    <field name="checksum" id="3" type="int32" description="CRC32C of the rest of this record"/>
    <field name="clusterId" id="4" type="int64"/>
    <field name="groupId" id="5" type="int32"/>
  </sbe:message>
  <sbe:message name="SnapshotManifest" id="5" description="Followed by derivedFileCount SnapshotManifestFile records">
    <field name="checksum" id="1" type="int32" description="CRC32C of the rest of the manifest"/>
    <field name="formatVersion" id="2" type="int32"/>
    <field name="manifestLength" id="3" type="int32"/>
    <field name="derivedFileCount" id="4" type="int32"/>
    <field name="generation" id="5" type="int64" description="The local namespace of the derived files"/>
    <field name="epoch" id="6" type="int64"/>
    <field name="lastIndex" id="7" type="int64"/>
    <field name="journalTimeNs" id="8" type="int64"/>
    <field name="stateLength" id="9" type="int64"/>
    <field name="stateChecksum" id="10" type="int32"/>
  </sbe:message>
  <sbe:message name="SnapshotManifestFile" id="6">
    <field name="fileLength" id="1" type="int64"/>
    <data name="fileName" id="2" type="Text"/>
  </sbe:message>

  <sbe:message name="SnapshotManifestDigest" id="20" description="Either none, or one for each file after the last SnapshotManifestFile">
    <field name="digestedLength" id="1" type="int64"/>
    <field name="hash" id="2" type="int64"/>
    <field name="lastSectorChecksum" id="3" type="int32"/>
  </sbe:message>
  <sbe:message name="SnapshotManifestOwner" id="240" description="Follows the digests. Builds before 0.4.0 omit it, and ignore it. Before version 3 those digests are empty, and the real ones follow it.">
    <field name="clusterId" id="1" type="int64"/>
    <field name="groupId" id="2" type="int32"/>
  </sbe:message>
</sbe:messageSchema>
