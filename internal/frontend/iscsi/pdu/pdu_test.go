package pdu

import (
	"bytes"
	"testing"
)

// The examples are those of RFC 7143, appendix A.4.
func TestDigestsAreTheStandards(t *testing.T) {
	for fill, want := range map[byte][]byte{0x00: {0xaa, 0x36, 0x91, 0x8a}, 0xff: {0x43, 0xab, 0xa8, 0x62}} {
		got := Digests{Data: true}.Append(nil, new(Header), bytes.Repeat([]byte{fill}, 32))
		if !bytes.HasSuffix(got, want) {
			t.Errorf("32 bytes of %02x end with %x, want %x", fill, got[len(got)-4:], want)
		}
	}
}
