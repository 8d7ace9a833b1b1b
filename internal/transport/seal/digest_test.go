package seal

import (
	"bytes"
	"crypto/subtle"
	"testing"

	"causeway/internal/cluster"
)

// The texts of two histories.
var forgotten, repeated = []byte("the director's cut of reel one"), []byte("the studio's version of reel 1")

// shareKeyStream reports whether whoever knows one of those texts can work out the other from the two as they were sealed.
func shareKeyStream(first, second []byte) bool {
	keyStream := func(sealed, text []byte) []byte {
		stream := make([]byte, len(text))
		subtle.XORBytes(stream, text, sealed[len(sealed)-Overhead-len(text):])
		return stream
	}
	return bytes.Equal(keyStream(first, forgotten), keyStream(second, repeated))
}

func TestAConnectionThatIsPutBackUsesNoKeyStreamTwice(t *testing.T) {
	for level, wantShared := range map[cluster.Level]bool{6: true, 7: false} {
		gs, sg := meet(t, NewKeyring("g1", nil), NewKeyring("s1", nil))
		gs.contact.SetLevel(level)
		sg.contact.SetLevel(level)
		opener, acceptor := streamKeys(t, gs, sg)
		wire := new(bytes.Buffer)
		write := func(c *conn, text []byte) []byte {
			_, _ = c.Write(text) // it never fails
			return bytes.Clone(wire.Next(wire.Len()))
		}
		c := opener.Secure(tape{wire}).(*conn)
		before := write(c, []byte("> "))
		snapshot := *c
		first, second := write(c, forgotten), write(&snapshot, repeated)
		if shared := shareKeyStream(first, second); shared != wantShared {
			t.Errorf("at level %d, the histories share a key stream: %t", level, shared)
		}
		if got := heard(acceptor, before, second); got != "> "+string(repeated) {
			t.Errorf("at level %d, the other end read %q", level, got)
		}
	}
}
