package sim

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// Story is a scripted test on one volume, "v". a and b are the primary and the
// secondary that its first unit starts with.
type Story struct {
	*testing.T
	*Cluster
	A, B string
	// reopen has, for each client, a function that connects as it did.
	reopen sync.Map
}

func Tell(t *testing.T, v admin.NewVolume, script func(s *Story)) { TellOn(t, Shapes[0], v, script) }

func TellOn(t *testing.T, shape Shape, v admin.NewVolume, script func(s *Story)) {
	t.Parallel()
	Simulate(t, 1, shape, func(t *testing.T, c *Cluster) {
		s := &Story{T: t, Cluster: c}
		v.Name = "v"
		if v.Size == 0 {
			v.Size = 4 << 20
		}
		s.Create(v)
		s.A, s.B = s.Unit().Copies[0], s.Unit().Copies[1]
		script(s)
	})
}

func (s *Story) Must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *Story) Unit() admin.Unit {
	s.Helper()
	units, err := s.Admin().Placement(s.Context(), "v")
	s.Must(err)
	return units[0]
}

func (s *Story) Status() admin.Status {
	s.Helper()
	status, err := s.Admin().Status(s.Context())
	s.Must(err)
	return status
}

// Decided counts the decisions with an action.
func (s *Story) Decided(action string) (n int) {
	s.Helper()
	decisions, err := s.Admin().Decisions(s.Context(), admin.DecisionFilter{All: true})
	s.Must(err)
	for _, d := range decisions {
		if d.Action == action {
			n++
		}
	}
	return n
}

func (s *Story) Connect(workstation, gateway string) *nbdclient.Client {
	s.Helper()
	return s.Open(s.Dial(workstation, gateway))
}

// ConnectByAttach connects through `causeway attach`. Call detach before the story ends.
func (s *Story) ConnectByAttach(workstation string) (c *nbdclient.Client, detach func()) {
	s.Helper()
	ctx, detach := context.WithCancel(s.Context())
	dial, err := s.Attach(ctx, workstation, "v")
	s.Must(err)
	return s.Open(dial), detach
}

func (s *Story) Open(dial load.Dialer) *nbdclient.Client {
	s.Helper()
	conn, err := dial(s.Context())
	s.Must(err)
	c, err := nbdclient.Connect(s.Context(), conn, nbdclient.Tagged("v", conn), nbdclient.Options{})
	s.Must(err)
	s.Cleanup(c.Close)
	s.reopen.Store(c, func() *nbdclient.Client { return s.Open(dial) })
	return c
}

func BlockOf(b byte) []byte { return bytes.Repeat([]byte{b}, 4096) }

func (s *Story) Write(c *nbdclient.Client, b byte) {
	s.Helper()
	s.Must(c.Write(BlockOf(b), 0))
}

func (s *Story) Expect(c *nbdclient.Client, b byte) {
	s.Helper()
	got := make([]byte, 4096)
	s.Must(c.Read(got, 0))
	if !bytes.Equal(got, BlockOf(b)) {
		s.Fatalf("read %q, want %q", got[0], b)
	}
}

func (s *Story) ExpectError(what string, err error, want nbd.Errno) {
	s.Helper()
	if !errors.Is(err, want) {
		s.Fatalf("%s gave %v, want %v", what, err, want)
	}
}

func (s *Story) ExpectUnavailable(c *nbdclient.Client) {
	s.Helper()
	s.ExpectError("a read", c.Read(make([]byte, 4096), 0), nbd.EIO)
}

// Isolate cuts some nodes off from all the others, or heals that.
func (s *Story) Isolate(on bool, side ...string) {
	var pairs [][2]string
	for _, other := range s.Names {
		for _, name := range side {
			if !slices.Contains(side, other) {
				pairs = append(pairs, [2]string{name, other}, [2]string{other, name})
			}
		}
	}
	s.Must(s.Cut(pairs, on))
}

func (s *Story) Whole() {
	s.Helper()
	time.Sleep(time.Second)
	s.Must(chaos.AwaitWhole(s.Context(), s.Cluster))
	s.Must(s.CompareCopies())
}

func (s *Story) Await(what string, done func() bool) {
	s.Helper()
	for began := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 5*time.Minute {
			s.Fatalf("waited in vain for %s", what)
		}
	}
}

// FailOver cuts a server's power, and waits until the first unit has gone on without it. A read does not wait for that.
func (s *Story) FailOver(from string) {
	s.Helper()
	s.Must(s.Stop(from, true))
	s.AwaitWithin(Deadline, "the failover", func() bool { return s.Unit().Degraded })
}

func (s *Story) EachManager(do func(name string) error) {
	s.Helper()
	for _, m := range s.Managers {
		s.Must(do(m.Name))
	}
}

func (s *Story) Kill(name string) error { return s.Stop(name, false) }

func (s *Story) Named(prefix string) []string {
	return slices.DeleteFunc(slices.Clone(s.Names), func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

func (s *Story) Restart(names ...string) {
	for _, name := range names {
		s.Must(s.Stop(name, true))
	}
	for _, name := range names {
		s.Must(s.Start(name))
	}
	time.Sleep(5 * time.Second)
}

func StartWrite(s *Story, c *nbdclient.Client, b byte) {
	s.Must(c.Start(&nbdclient.Request{Command: load.Write, Data: BlockOf(b), Done: func(error) {}}))
	time.Sleep(10 * time.Millisecond)
}
