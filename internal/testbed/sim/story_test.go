package sim

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// story is a scripted test on one volume, "v". a and b are the primary and the
// secondary that its first unit starts with.
type story struct {
	*testing.T
	*Cluster
	a, b string
}

func tell(t *testing.T, v admin.NewVolume, script func(s *story)) { tellOn(t, shapes[0], v, script) }

func tellOn(t *testing.T, shape Shape, v admin.NewVolume, script func(s *story)) {
	t.Parallel()
	simulate(t, 1, shape, func(t *testing.T, c *Cluster) {
		s := &story{T: t, Cluster: c}
		v.Name = "v"
		if v.Size == 0 {
			v.Size = 4 << 20
		}
		_, err := c.Admin().CreateVolume(t.Context(), v)
		s.must(err)
		s.a, s.b = s.unit().Copies[0], s.unit().Copies[1]
		script(s)
	})
}

func (s *story) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *story) unit() admin.Unit {
	s.Helper()
	units, err := s.Admin().Placement(s.Context(), "v")
	s.must(err)
	return units[0]
}

func (s *story) status() admin.Status {
	s.Helper()
	status, err := s.Admin().Status(s.Context())
	s.must(err)
	return status
}

// decided counts the decisions with an action.
func (s *story) decided(action string) (n int) {
	s.Helper()
	decisions, err := s.Admin().Decisions(s.Context(), admin.DecisionFilter{})
	s.must(err)
	for _, d := range decisions {
		if d.Action == action {
			n++
		}
	}
	return n
}

func (s *story) connect(workstation, gateway string) *nbdclient.Client {
	s.Helper()
	return s.open(s.Dial(workstation, gateway))
}

// attach connects through `causeway attach`. Call detach before the story ends.
func (s *story) attach(workstation string) (c *nbdclient.Client, detach func()) {
	s.Helper()
	ctx, detach := context.WithCancel(s.Context())
	dial, err := s.Attach(ctx, workstation, "v")
	s.must(err)
	return s.open(dial), detach
}

func (s *story) open(dial load.Dialer) *nbdclient.Client {
	s.Helper()
	conn, err := dial(s.Context())
	s.must(err)
	c, err := nbdclient.Connect(s.Context(), conn, nbdclient.Tagged("v", conn), nbdclient.Options{})
	s.must(err)
	s.Cleanup(c.Close)
	return c
}

func blockOf(b byte) []byte { return bytes.Repeat([]byte{b}, 4096) }

func (s *story) write(c *nbdclient.Client, b byte) {
	s.Helper()
	s.must(c.Write(blockOf(b), 0))
}

func (s *story) expect(c *nbdclient.Client, b byte) {
	s.Helper()
	got := make([]byte, 4096)
	s.must(c.Read(got, 0))
	if !bytes.Equal(got, blockOf(b)) {
		s.Fatalf("read %q, want %q", got[0], b)
	}
}

func (s *story) expectError(what string, err error, want nbd.Errno) {
	s.Helper()
	if !errors.Is(err, want) {
		s.Fatalf("%s gave %v, want %v", what, err, want)
	}
}

func (s *story) expectUnavailable(c *nbdclient.Client) {
	s.Helper()
	s.expectError("a read", c.Read(make([]byte, 4096), 0), nbd.EIO)
}

// isolate cuts some nodes off from all the others, or heals that.
func (s *story) isolate(on bool, side ...string) {
	var pairs [][2]string
	for _, other := range s.names {
		for _, name := range side {
			if !slices.Contains(side, other) {
				pairs = append(pairs, [2]string{name, other}, [2]string{other, name})
			}
		}
	}
	s.must(s.Cut(pairs, on))
}

func (s *story) whole() {
	s.Helper()
	time.Sleep(time.Second)
	s.must(chaos.AwaitWhole(s.Context(), s.Cluster))
	s.must(s.CompareCopies())
}

func (s *story) await(what string, done func() bool) {
	s.Helper()
	for began := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 5*time.Minute {
			s.Fatalf("waited in vain for %s", what)
		}
	}
}

func (s *story) eachManager(do func(name string) error) {
	s.Helper()
	for _, m := range s.managers {
		s.must(do(m.Name))
	}
}

func (s *story) kill(name string) error { return s.Stop(name, false) }

func (s *story) named(prefix string) []string {
	return slices.DeleteFunc(slices.Clone(s.names), func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

func (s *story) restart(names ...string) {
	for _, name := range names {
		s.must(s.Stop(name, true))
	}
	for _, name := range names {
		s.must(s.Start(name))
	}
	time.Sleep(5 * time.Second)
}

func startWrite(s *story, c *nbdclient.Client, b byte) {
	s.must(c.Start(&nbdclient.Request{Command: load.Write, Data: blockOf(b), Done: func(error) {}}))
	time.Sleep(10 * time.Millisecond)
}
