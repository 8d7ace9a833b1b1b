package seal

import (
	"bytes"
	"io"
	"testing"
)

// loop is Buffers that reads what was written.
type loop struct{ bytes []byte }

func (l *loop) Room(n int) []byte {
	l.bytes = append(l.bytes, make([]byte, n)...)
	return l.bytes[len(l.bytes)-n:]
}

func (l *loop) Next(space []byte) ([]byte, error) {
	l.bytes = l.bytes[copy(space, l.bytes):]
	return space, nil
}

func TestLentBytesOutlastTheirRecord(t *testing.T) {
	c := Keys{send: []byte("k"), receive: []byte("k")}.Secure(new(loop))
	var lent [][]byte
	for i := range byte(8) {
		_, _ = c.Write(bytes.Repeat([]byte{i}, 100)) // it never fails
		_, err := io.ReadFull(c, make([]byte, 1))
		_, beyond := c.(Lender).Lend(100)
		rest, ok := c.(Lender).Lend(99)
		if err != nil || beyond || !ok {
			t.Fatalf("read: %v; lent beyond the record: %v; lent its rest: %v", err, beyond, ok)
		}
		defer rest.Release()
		lent = append(lent, rest.B)
	}
	for i, b := range lent {
		if !bytes.Equal(b, bytes.Repeat([]byte{byte(i)}, 99)) {
			t.Errorf("what record %d lent is now %v", i, b)
		}
	}
}
