package wire

import (
	"encoding/binary"
	"hash/crc32"
)

// MarshalFile encodes one of a node's small files: CBOR, followed by its CRC-32.
func MarshalFile(v any) []byte {
	data := Marshal(v)
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// UnmarshalFile undoes MarshalFile, and reports whether the data was intact.
func UnmarshalFile(data []byte, v any) bool {
	end := len(data) - crc32.Size
	return end >= 0 && crc32.ChecksumIEEE(data[:end]) == binary.LittleEndian.Uint32(data[end:]) && Unmarshal(data[:end], v) == nil
}
