package owners

import (
	"github.com/fxamacker/cbor/v2"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// storedRecord is a ClientRecord in a snapshot of the log, where its kind and its state are flags.
type storedRecord struct {
	cluster.Writer
	Boot                              cluster.Nonce `cbor:",omitempty"`
	Volume                            cluster.VolumeID
	Socket, Process, OnSocket, Viewer bool               `cbor:",omitempty"`
	Lost, Dropped, Parted, Departed   bool               `cbor:",omitempty"`
	Guest, Initiator                  bool               `cbor:",omitempty"`
	Newest                            cluster.Generation `cbor:",omitempty"`
	staleness
	sharing
	clientRecord5
}

func (v *ClientRecord) stored() storedRecord {
	return storedRecord{
		Writer: v.Writer, Boot: v.Boot, Volume: v.Volume, Guest: v.Guest, Initiator: v.Initiator, Newest: v.Newest,
		Socket: v.kind == socketWriter, Process: v.kind == socketProcess, OnSocket: v.kind == socketTag, Viewer: v.kind == viewer,
		Lost: v.ended(), Dropped: v.state == dropped, Parted: v.disconnectedCleanly(), Departed: v.state == departed,
		staleness: v.staleness, sharing: v.sharing, clientRecord5: v.clientRecord5,
	}
}

func (s *storedRecord) record() ClientRecord {
	v := ClientRecord{
		Writer: s.Writer, Boot: s.Boot, Volume: s.Volume, Guest: s.Guest, Initiator: s.Initiator, Newest: s.Newest,
		staleness: s.staleness, sharing: s.sharing, clientRecord5: s.clientRecord5,
	}
	switch {
	case s.Socket:
		v.kind = socketWriter
	case s.Process:
		v.kind = socketProcess
	case s.OnSocket:
		v.kind = socketTag
	case s.Viewer:
		v.kind = viewer
	}
	switch {
	case s.Departed:
		v.state = departed
	case s.Parted:
		v.state = disconnected
	case s.Dropped:
		v.state = dropped
	case s.Lost:
		v.state = lost
	}
	return v
}

var sortingEncoder, _ = cbor.CanonicalEncOptions().EncMode()

// MarshalCBOR sorts the names, so that equal states give equal snapshots.
func (tables clientTables) MarshalCBOR() ([]byte, error) {
	if len(tables) == 0 {
		return sortingEncoder.Marshal(nil)
	}
	stored := make(map[string][]storedRecord, len(tables))
	for name, table := range tables {
		records := make([]storedRecord, len(table))
		for i := range table {
			records[i] = table[i].stored()
		}
		stored[name] = records
	}
	return sortingEncoder.Marshal(stored)
}

// UnmarshalCBOR reads what any release has stored.
func (tables *clientTables) UnmarshalCBOR(b []byte) error {
	var stored map[string][]storedRecord
	if err := wire.Unmarshal(b, &stored); err != nil || len(stored) == 0 {
		return err
	}
	*tables = make(clientTables, len(stored))
	for name, records := range stored {
		table := make(ClientTable, len(records))
		for i := range records {
			table[i] = records[i].record()
		}
		(*tables)[name] = table
	}
	return nil
}
