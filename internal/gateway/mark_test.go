package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
)

func TestWritesThatDifferHaveDifferentMarks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		marks := map[uint32]string{}
		add := func(what string, io wire.IO, data string) {
			mark := markOf(&piece{io: io, body: buf.Buf{B: []byte(data)}})
			if other, found := marks[mark]; found {
				t.Errorf("%s has the mark of %s", what, other)
			}
			marks[mark] = what
		}
		add("a write", wire.IO{Op: wire.Write, Length: 1}, "a")
		add("other data", wire.IO{Op: wire.Write, Length: 1}, "b")
		add("another place", wire.IO{Op: wire.Write, Offset: 1, Length: 1}, "a")
		add("a trim", wire.IO{Op: wire.Zero, Length: 4096}, "")
		add("a longer trim", wire.IO{Op: wire.Zero, Length: 8192}, "")
		time.Sleep(time.Nanosecond)
		add("a later write", wire.IO{Op: wire.Write, Length: 1}, "a")
	})
}
