package link

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
)

// dribble is a connection that gives its bytes in pieces of any size.
type dribble struct {
	net.Conn
	left *bytes.Reader
	rng  *rand.Rand
}

func (d dribble) Read(p []byte) (int, error) {
	return d.left.Read(p[:min(len(p), 1+d.rng.IntN(1<<d.rng.IntN(12)))])
}

func TestTLSIsGivenNothingBeyondARecord(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var sent []byte
	var ends []int
	for range 500 {
		size := rng.IntN(1 << rng.IntN(12))
		sent = append(append(sent, 23, 3, 3, byte(size>>8), byte(size)), bytes.Repeat([]byte{0xff}, size)...)
		ends = append(ends, len(sent))
	}
	beneath := bytes.NewReader(sent)
	r := &byRecord{Conn: dribble{left: beneath, rng: rng}}
	var got []byte
	for _, end := range ends {
		for len(got) < end {
			p := make([]byte, 1+rng.IntN(1<<rng.IntN(13)))
			n, err := r.Read(p)
			if got = append(got, p[:n]...); err != nil || len(sent)-beneath.Len() > end {
				t.Fatalf("read to %d in a record that ends at %d: %v", len(sent)-beneath.Len(), end, err)
			}
		}
	}
	if _, err := r.Read(make([]byte, 1)); err != io.EOF || !bytes.Equal(got, sent) {
		t.Errorf("the bytes changed, or ended with %v", err)
	}
}
