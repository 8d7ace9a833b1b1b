package consensus

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A record is a header, the header's CRC-32C, and a Raft message that holds
// any of: term, vote and commit index; a snapshot; entries.
type header struct {
	Magic   [3]byte
	Version uint8
	Length  uint32
	// Offset is where the record belongs in the file.
	Offset int64
	// Synced is how much of the file was durable before this record was written.
	Synced int64
	Sum    uint32 // of the message
}

const (
	recordMagic   = "CWL"
	recordVersion = 1
	headerSize    = 28
	recordPrefix  = headerSize + 4
)

func checksum(b []byte) uint32 { return crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)) }

func encodeRecord(m *pb.Message, offset, synced int64) []byte {
	b, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, recordPrefix), m)
	if err == nil {
		body := b[recordPrefix:]
		h := header{[3]byte([]byte(recordMagic)), recordVersion, uint32(len(body)), offset, synced, checksum(body)}
		_, err = binary.Encode(b, binary.BigEndian, h)
	}
	if err != nil {
		panic(fmt.Sprintf("consensus: cannot encode a record: %v", err))
	}
	binary.BigEndian.PutUint32(b[headerSize:], checksum(b[:headerSize]))
	return b
}

func headerAt(data []byte, offset int) (h header, ok bool) {
	b := data[offset:]
	if len(b) < recordPrefix || checksum(b[:headerSize]) != binary.BigEndian.Uint32(b[headerSize:]) {
		return h, false
	}
	_, err := binary.Decode(b, binary.BigEndian, &h)
	return h, err == nil && string(h.Magic[:]) == recordMagic && h.Offset == int64(offset)
}

// readRecords passes on each whole record, and returns where they end.
func readRecords(data []byte, each func(*pb.Message) error) (end int, err error) {
	for {
		h, ok := headerAt(data, end)
		if !ok {
			return end, nil
		}
		if h.Version != recordVersion {
			return end, fmt.Errorf("it has format %d and this program reads %d; run the version of causeway that wrote it", h.Version, recordVersion)
		}
		body := data[end+recordPrefix:]
		if int64(len(body)) < int64(h.Length) || checksum(body[:h.Length]) != h.Sum {
			return end, nil
		}
		m := &pb.Message{}
		if err = proto.Unmarshal(body[:h.Length], m); err == nil {
			err = each(m)
		}
		if err != nil {
			return end, fmt.Errorf("the record at offset %d: %w", end, err)
		}
		end += recordPrefix + int(h.Length)
	}
}

// syncedBeyond reports whether a later record says that the bytes at end were
// once durable. If so they have rotted; a crash tears only what was not synced.
func syncedBeyond(data []byte, end int) bool {
	for at := end; ; at++ {
		next := bytes.Index(data[at:], []byte(recordMagic))
		if next < 0 {
			return false
		}
		at += next
		if h, ok := headerAt(data, at); ok && h.Synced > int64(end) {
			return true
		}
	}
}
