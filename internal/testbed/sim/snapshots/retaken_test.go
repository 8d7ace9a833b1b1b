package snapshots

import (
	"regexp"
	"testing"

	"causeway/internal/testbed/known"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestAReaderThatReconnectsIsNotGivenAnotherSnapshotOfTheName(t *testing.T) {
	sim.EitherWay(t, oneUnit, func(s *sim.Story, dial load.Dialer) {
		o, editor := &operator{Story: s}, s.Connect("w2", "g2")
		take := func(b byte) {
			s.Write(editor, b)
			s.Must(o.create("nightly", 0))
		}
		read := func(export string, b byte) *nbdclient.Client {
			s.Helper()
			c, err := s.OpenExport(dial, export)
			s.Must(err)
			s.Expect(c, b)
			return c
		}
		take('1')
		read("v@nightly/afresh", '1').Close()
		read("v@nightly/afresh", '1').Disconnect(s.Context())
		read("v@nightly", '1').Disconnect(s.Context())
		o.delete("nightly")
		take('2')
		read("v@nightly", '2').Close()
		read("v@nightly", '2').Close()

		o.delete("nightly")
		take('3')
		_, err := s.OpenExport(dial, "v@nightly")
		s.ExpectRefusal(err, "an earlier snapshot of that name")
		read("v@nightly/afresh", '3').Disconnect(s.Context())
		s.Readmit(refusedIdentity.FindStringSubmatch(err.Error())[1])
		read("v@nightly", '3')
	})
}

func TestASavedReaderIsNotGivenAnotherSnapshotOfTheName(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, dial := &operator{Story: s}, s.Dial("w1", "g1")
		s.Must(o.create("nightly", 0))
		saved, err := s.OpenExport(dial, "v@nightly/guest")
		s.Must(err)
		saved.Disconnect(s.Context())
		o.delete("nightly")
		s.Must(o.create("nightly", 0))
		_, err = s.OpenExport(dial, "v@nightly/guest")
		known.Bug(s.T, known.Always, err == nil, "a reader that had said goodbye was given another snapshot of the name")
	})
}

var refusedIdentity = regexp.MustCompile(`denied to (\S+): `)
