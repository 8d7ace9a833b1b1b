package snapshots

import (
	"regexp"
	"testing"
	"time"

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
		exitProcesses(s)
		o.delete("nightly")
		take('2')
		read("v@nightly", '2').Close()
		read("v@nightly", '2').Close()

		o.delete("nightly")
		take('3')
		_, err := s.OpenExport(dial, "v@nightly")
		s.ExpectRefusal(err, "an earlier snapshot of that name")
		read("v@nightly/another", '3').Disconnect(s.Context())
		s.Readmit(refusedIdentity.FindStringSubmatch(err.Error())[1])
		read("v@nightly", '3')
	})
}

// An emulator disconnects cleanly as it saves its guest.
func TestASavedReaderIsNotGivenAnotherSnapshotOfTheName(t *testing.T) {
	sim.EitherWay(t, oneUnit, func(s *sim.Story, dial load.Dialer) {
		o := &operator{Story: s}
		visit := func(tags ...string) {
			s.Helper()
			for _, tag := range tags {
				c, err := s.OpenExport(dial, "v@nightly/"+tag)
				s.Must(err)
				c.Disconnect(s.Context())
			}
		}
		saved := []string{"guest", "host/wait/first"}
		s.Must(o.create("nightly", 0))
		visit(saved...)
		visit(saved...)
		o.delete("nightly")
		s.Must(o.create("nightly", 0))
		for _, tag := range saved {
			_, err := s.OpenExport(dial, "v@nightly/"+tag)
			s.ExpectRefusal(err, "an earlier snapshot of that name")
		}
		visit("booted", "host/wait/second")
	})
}

func TestALookAtASnapshotUnlistsNoCopyWithItsTag(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o := &operator{Story: s}
		open := func() (*nbdclient.Client, error) { return s.OpenExport(s.Dial("w1", "g1"), "v@nightly/job") }
		s.Must(o.create("nightly", 0))
		copying, err := open()
		s.Must(err)
		look, err := open()
		s.Must(err)
		look.Disconnect(s.Context())
		copying.Close()
		o.delete("nightly")
		s.Must(o.create("nightly", 0))
		_, err = open()
		s.ExpectRefusal(err, "an earlier snapshot of that name")
	})
}

// exitProcesses lets each attach see that the processes on its socket have gone. The next ones have the same names.
func exitProcesses(s *sim.Story) {
	s.Exited.Store(true)
	time.Sleep(time.Second)
	s.Exited.Store(false)
}

// readAndRetake ends a reader with no tag, and gives its snapshot's name to another.
func readAndRetake(s *sim.Story, dial load.Dialer, end func(*nbdclient.Client)) {
	o := &operator{Story: s}
	s.Must(o.create("nightly", 0))
	c, err := s.OpenExport(dial, "v@nightly")
	s.Must(err)
	end(c)
	o.delete("nightly")
	s.Must(o.create("nightly", 0))
}

func TestAProcessThatHasDisconnectedIsNotGivenAnotherSnapshotOfTheName(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		readAndRetake(s, dial, func(c *nbdclient.Client) { c.Disconnect(s.Context()) })
		_, err := s.OpenExport(dial, "v@nightly")
		s.ExpectRefusal(err, "an earlier snapshot of that name")
		exitProcesses(s)
		_, err = s.OpenExport(dial, "v@nightly")
		s.Must(err)
	})
}

func TestAReaderUnderAnotherCredentialIsNotGivenAnotherSnapshotOfTheName(t *testing.T) {
	for export, secondSocket := range map[string]string{"v@nightly": "w2+b@p", "v@nightly/guest": "w2+b@q"} {
		t.Run(export, func(t *testing.T) {
			sim.Tell(t, oneUnit, func(s *sim.Story) {
				o := &operator{Story: s}
				first, detach := s.Socket("w1+a@p")
				defer detach()
				second, detachSecond := s.Socket(secondSocket)
				defer detachSecond()
				s.Must(o.create("nightly", 0))
				c, err := s.OpenExport(first, export)
				s.Must(err)
				c.Disconnect(s.Context())
				o.delete("nightly")
				s.Must(o.create("nightly", 0))
				_, err = s.OpenExport(second, export)
				s.ExpectRefusal(err, "an earlier snapshot of that name")
				s.Readmit(refusedIdentity.FindStringSubmatch(err.Error())[1])
				_, err = s.OpenExport(second, export)
				s.Must(err)
			})
		})
	}
}

func TestAReaderAtANewAddressIsNotGivenAnotherSnapshotOfTheName(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		readAndRetake(s, s.Dial("w1", "g1"), func(c *nbdclient.Client) { c.Close() })
		moved := s.Dial("w2", "g2")
		_, err := s.OpenExport(moved, "v@nightly")
		s.ExpectRefusal(err, "an earlier snapshot of that name")
		_, tagged := s.OpenExport(moved, "v@nightly/job")
		s.Must(tagged)
		s.Readmit(refusedIdentity.FindStringSubmatch(err.Error())[1])
		_, err = s.OpenExport(moved, "v@nightly")
		s.Must(err)
	})
}

// It sends the same bytes as the next night's run of a tool, which must be served.
func TestAReaderWithNoTagThatHasDisconnectedFromAPortIsKnownAgain(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		dial := s.Dial("w1", "g1")
		readAndRetake(s, dial, func(c *nbdclient.Client) { c.Disconnect(s.Context()) })
		_, err := s.OpenExport(dial, "v@nightly")
		known.Bug(s, known.Always, err == nil, "it is given the later snapshot")
	})
}

var refusedIdentity = regexp.MustCompile(`denied to (\S+): `)
