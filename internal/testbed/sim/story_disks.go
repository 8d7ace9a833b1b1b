package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// These are stories of many reads that await an absent copy.

var TwoServers = Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}

func (s *Story) BeginRead(c *nbdclient.Client, offset int64, size int) (outcome func() error) {
	done := make(chan error, 1)
	s.Must(c.Start(&nbdclient.Request{Command: load.Read, Offset: offset, Data: make([]byte, size), Done: func(err error) { done <- err }}))
	return func() error { return <-done }
}

// Flip changes a bit in a stopped server's file.
func (s *Story) Flip(server, file string) {
	s.Helper()
	if !s.Disk(server).FlipBit(file, 20) {
		s.Fatalf("%s has no %s", server, file)
	}
}

// RebuildsSoon shortens the wait for a rebuild, so that a story's five minutes are enough.
func (s *Story) RebuildsSoon() {
	s.Helper()
	_, err := s.Admin().Set(s.Context(), map[string]string{"rebuild-after": "30s", "cooldown": "1m"})
	s.Must(err)
}

// AwaitRebuild waits until the first unit has two current copies, neither of them on the server.
func (s *Story) AwaitRebuild(off string) {
	s.Helper()
	s.Await("a rebuild off "+off, func() bool { u := s.Unit(); return !u.Degraded && !slices.Contains(u.Copies, off) })
}

func (s *Story) StateOf(name string) string {
	s.Helper()
	nodes, err := s.Admin().Nodes(s.Context())
	s.Must(err)
	return nodes[slices.IndexFunc(nodes, func(n admin.Node) bool { return n.Name == name })].State
}

const FilledChunks = 8

func ChunkOf(i int64) []byte { return bytes.Repeat([]byte{byte('a' + i)}, cluster.ChunkSize) }

// TellFilled tells a story on one unit whose every chunk has been written, and whose copies have nothing in RAM.
func TellFilled(t *testing.T, script func(s *Story, c *nbdclient.Client)) {
	const size = FilledChunks * cluster.ChunkSize
	Tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *Story) {
		c := s.Connect("w1", "g1")
		for i := range int64(FilledChunks) {
			s.Must(c.Write(ChunkOf(i), i*cluster.ChunkSize))
		}
		time.Sleep(5 * time.Second)
		script(s, c)
	})
}

// Unreadable counts the chunks that give an error. The others must be right.
func (s *Story) Unreadable(c *nbdclient.Client) (n int) {
	s.Helper()
	for i := range int64(FilledChunks) {
		got := make([]byte, cluster.ChunkSize)
		if c.Read(got, i*cluster.ChunkSize) != nil {
			n++
		} else if !bytes.Equal(got, ChunkOf(i)) {
			s.Fatalf("chunk %d has the wrong bytes", i)
		}
	}
	return n
}

func (s *Story) ExpectFilled(c *nbdclient.Client) {
	s.Helper()
	if n := s.Unreadable(c); n > 0 {
		s.Fatalf("%d of %d chunks are unreadable: %+v", n, FilledChunks, s.Unit())
	}
}

func (s *Story) AwaitMissing(size int64) admin.Missing {
	s.Helper()
	s.Await("two copies, with blocks shown as missing", func() bool { return !s.Unit().Degraded && s.Status().MissingBytes == size })
	return s.Status().Missing[0]
}

func (s *Story) AwaitNothingMissing() {
	s.Helper()
	s.Await("the missing blocks", func() bool { return s.Status().Units.Missing == 0 })
	s.Whole()
}

func (s *Story) DrainAway(server string) {
	s.Helper()
	_, err := s.Admin().Drain(s.Context(), server, true)
	s.Must(err)
	s.Await("the move off "+server, func() bool { return !slices.Contains(s.Unit().Copies, server) })
}

func (s *Story) BeginWrite(c *nbdclient.Client, offset int64, size int, b byte) (outcome func() error) {
	done := make(chan error, 1)
	s.Must(c.Start(&nbdclient.Request{Command: load.Write, Offset: offset, Data: bytes.Repeat([]byte{b}, size), Done: func(err error) { done <- err }}))
	return func() error { return <-done }
}

func (s *Story) Set(name, value string) {
	s.Helper()
	_, err := s.Admin().Set(s.Context(), map[string]string{name: value})
	s.Must(err)
}

// TellSettled is tellFilled once checkpoints have left everything to the disks.
func TellSettled(t *testing.T, script func(s *Story, c *nbdclient.Client)) {
	TellFilled(t, func(s *Story, c *nbdclient.Client) {
		time.Sleep(30 * time.Second)
		script(s, c)
	})
}

// Spread has units on every server.
var Spread = admin.NewVolume{Size: 24 << 20, UnitSize: 1 << 20}

// NamedSlow lists the servers with a slow verdict.
func (s *Story) NamedSlow() (names []string) {
	for _, v := range s.Status().Verdicts {
		if v.Kind == cluster.VerdictSlow {
			names = append(names, v.Servers...)
		}
	}
	return names
}

// BlamesNobody checks that no copy has been dropped, however briefly, and that no node has been named slow.
func (s *Story) BlamesNobody() {
	s.Helper()
	s.BlamesNobodyForLong()
	if drops := s.Decided("drop-copy"); drops > 0 {
		s.Errorf("there were %d quick drops", drops)
	}
}

// BlamesNobodyForLong is for a story with a fault that deserves a quick drop, and no more.
func (s *Story) BlamesNobodyForLong() {
	s.Helper()
	if slow, degrades := s.Decided("sideline"), s.Decided("degrade"); slow+degrades > 0 {
		s.Errorf("there were %d slow verdicts and %d degraded-write approvals", slow, degrades)
	}
}

// BlamesNobodyBut is BlamesNobody, except that one gateway may be named slow.
func (s *Story) BlamesNobodyBut(gateway string) {
	s.Helper()
	decisions, err := s.Admin().Decisions(s.Context(), admin.DecisionFilter{})
	s.Must(err)
	for _, d := range decisions {
		onlyIt := len(d.Servers) == 0 && slices.Equal(d.Gateways, []string{gateway})
		if d.Action == "degrade" || d.Action == "drop-copy" || d.Action == "sideline" && !onlyIt {
			s.Errorf("another than %s was blamed: %s", gateway, d.Reason)
		}
	}
}

func (s *Story) SameRack(server string) []string {
	return slices.DeleteFunc(s.Named("s"), func(name string) bool { return s.nodes[name].Rack != s.nodes[server].Rack })
}
