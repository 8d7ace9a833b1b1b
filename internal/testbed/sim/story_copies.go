package sim

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/frontend/nbd"
	"causeway/internal/storage/server"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/nbdclient"
)

// TellOfASlowRejoin starts a story with the secondary stopped, and so far behind that it will need 8 s to catch up.
func TellOfASlowRejoin(t *testing.T, script func(s *Story, c *nbdclient.Client)) {
	tellOfASlowResync(t, false, script)
}

// TellOfASlowRefill is the same with a disk that is too old for the deputy's log.
func TellOfASlowRefill(t *testing.T, script func(s *Story, c *nbdclient.Client)) {
	tellOfASlowResync(t, true, script)
}

func tellOfASlowResync(t *testing.T, refill bool, script func(s *Story, c *nbdclient.Client)) {
	Tell(t, admin.NewVolume{Size: 8 << 20, UnitSize: 8 << 20}, func(s *Story) {
		_, err := s.Admin().Set(s.Context(), map[string]string{"copy-rate-server": "1MiB"})
		s.Must(err)
		c := s.Connect("w1", "g1")
		outdate := func() {}
		if refill {
			outdate = s.OutdateLater(s.B, func() { s.Write(c, '0') })
		}
		s.Must(s.Stop(s.B, false))
		s.Must(c.Write(make([]byte, 8<<20), 0))
		outdate()
		script(s, c)
	})
}

func (s *Story) HangLog(on bool) {
	s.EachManager(func(name string) error { return s.BreakDisk(name, chaos.HangDisk, on) })
}

// LeaveARejoinInAHungLog goes on from tellOfASlowRejoin.
func (s *Story) LeaveARejoinInAHungLog() {
	s.Must(s.Start(s.B))
	// A primary asks only a log that has just committed something, so the log works until the last chunk has been sent.
	for i := 0; s.CopiedByAll() < 8<<20; i++ {
		if i%50 == 0 {
			s.Set("copy-rate-server", "1MiB")
		}
		time.Sleep(2 * time.Millisecond)
	}
	if !s.Unit().Degraded {
		s.Fatal("the resync was over too soon")
	}
	s.HangLog(true)
	time.Sleep(30 * time.Second)
}

// DrainHolder leaves b with no copy.
func (s *Story) DrainHolder() {
	_, err := s.Admin().Drain(s.Context(), s.B, true)
	s.Must(err)
	s.AwaitWithin(time.Minute, "the move", func() bool {
		risks, err := s.Admin().Sources(s.Context(), s.B)
		if err != nil || len(risks) == 0 {
			return false
		}
		_, err = s.Admin().GiveUp(s.Context(), s.B, risks)
		return err == nil
	})
}

func (s *Story) ExpectKeptFile(when string) string {
	s.Helper()
	files := s.KeptFiles(s.B)
	if len(files) != 1 {
		s.Fatalf("%s, the server keeps %v", when, files)
	}
	return files[0]
}

func (s *Story) KeptFiles(server string) []string {
	names, err := s.Disk(server).List()
	s.Must(err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "kept-") })
}

const (
	MiB = 1 << 20
	// Failing stands for a block that gives an I/O error.
	Failing = '!'
)

// ByteAt returns the byte that fills the block at an offset, or failing.
func (s *Story) ByteAt(c *nbdclient.Client, offset int64) byte {
	s.Helper()
	got := make([]byte, 4096)
	err := c.Read(got, offset)
	if errors.Is(err, nbd.EIO) {
		return Failing
	}
	if s.Must(err); !bytes.Equal(got, BlockOf(got[0])) {
		s.Fatalf("the block at %d is mixed", offset)
	}
	return got[0]
}

func (s *Story) ExpectAt(c *nbdclient.Client, want map[int64]byte) {
	s.Helper()
	for offset, b := range want {
		if got := s.ByteAt(c, offset); got != b {
			s.Fatalf("read %q at %d, want %q", got, offset, b)
		}
	}
}

func (s *Story) ExpectRisk(risks []admin.Risk, err error, words string) {
	s.Helper()
	if s.Must(err); len(risks) != 1 || !strings.Contains(risks[0].Loss, words) {
		s.Fatalf("the risks are %+v, want one with %q", risks, words)
	}
}

func (s *Story) Noted(words string) bool {
	return slices.ContainsFunc(s.Status().Notes, func(note string) bool { return strings.Contains(note, words) })
}

func (s *Story) CopyRate(rate string) {
	_, err := s.Admin().Set(s.Context(), map[string]string{"copy-rate-server": rate})
	s.Must(err)
}

var OneUnit = admin.NewVolume{Size: 16 * MiB, UnitSize: 16 * MiB}

// LoseDuringRefill fills the volume with '1', replaces b's disk, and stops a while it refills b.
func (s *Story) LoseDuringRefill() *nbdclient.Client {
	c := s.Connect("w1", "g1")
	s.Fill(c, 16, '1')
	s.CopyRate("1MiB")
	s.Must(s.Kill(s.B))
	s.Must(s.Wipe(s.B))
	s.Must(s.Start(s.B))
	time.Sleep(3 * time.Second)
	s.Must(s.Stop(s.A, true))
	time.Sleep(10 * time.Second)
	s.CopyRate("1GiB")
	return c
}

func (s *Story) UseAside(server string) error {
	risks, err := s.Admin().Aside(s.Context(), server)
	if err == nil {
		_, err = s.Admin().UseAside(s.Context(), server, risks)
	}
	return err
}

// Fill writes the volume's first chunks.
func (s *Story) Fill(c *nbdclient.Client, chunks int64, b byte) {
	s.Helper()
	for chunk := range chunks {
		s.Must(c.Write(bytes.Repeat([]byte{b}, 1<<20), chunk<<20))
	}
}

// MoveSlowly drains a server at about a chunk a second, and returns the first unit's target.
func (s *Story) MoveSlowly(leaving string) (target string) {
	s.Helper()
	_, err := s.Admin().Set(s.Context(), map[string]string{"copy-rate-server": "1MiB"})
	s.Must(err)
	_, err = s.Admin().Drain(s.Context(), leaving, true)
	s.Must(err)
	s.Await("a move", func() bool {
		s.View(func(state *placement.State) { target = state.Name(state.UnitsOf(state.VolumeNamed("v").ID)[0].Target) })
		return target != ""
	})
	return target
}

func (s *Story) PauseMoves(on bool) {
	s.Helper()
	_, err := s.Admin().PauseMoves(s.Context(), on)
	s.Must(err)
	time.Sleep(time.Second)
}

// ReplaceAway writes '1', has a go away, and returns the two servers that have the unit then.
func (s *Story) ReplaceAway(away func()) (successors []string) {
	s.WriteTo("v", map[int64]byte{0: '1'})
	s.RebuildsSoon()
	away()
	s.AwaitRebuild(s.A)
	return s.Unit().Copies
}

// PowerCut stops every node at once, and starts all but one.
func (s *Story) PowerCut(dead string, meanwhile func()) {
	for _, name := range s.Names {
		s.Must(s.Stop(name, true))
	}
	meanwhile()
	for _, name := range s.Names {
		if name != dead {
			s.Must(s.Start(name))
		}
	}
	time.Sleep(15 * time.Second)
}

// ExpectOneWayOut checks that one wait has every unavailable unit, and names one command.
func (s *Story) ExpectOneWayOut(absent string) {
	s.Helper()
	status := s.Status()
	if w := status.Waits; len(w) != 1 || w[0].For != absent || w[0].Units != status.Units.Unavailable || w[0].Command != "causeway node disk-lost "+absent {
		s.Fatalf("the units are %+v and the waits %+v, want one that gives up %s's disk", status.Units, w, absent)
	}
}

func (s *Story) DiskLost(server string) {
	s.Helper()
	_, err := s.Admin().DiskLost(s.Context(), server, nil)
	s.Must(err)
}

// Snapshot copies some servers' disks. putBack restarts the servers on those copies.
func (s *Story) Snapshot(servers ...string) (revert func()) {
	var restores []func() error
	for _, name := range servers {
		restore, err := s.CopyDisk(name)
		s.Must(err)
		restores = append(restores, restore)
	}
	return func() {
		for i, name := range servers {
			s.Must(s.Stop(name, true))
			s.Must(restores[i]())
		}
		for _, name := range servers {
			s.Must(s.Start(name))
		}
	}
}

// CurrentCopies returns a pair, or stops one of it and returns the only copy.
func (s *Story) CurrentCopies(c *nbdclient.Client, alone bool) []string {
	if !alone {
		return []string{s.A, s.B}
	}
	s.FailDeputies()
	s.Must(s.Stop(s.B, true))
	s.Write(c, '1')
	return []string{s.A}
}

// WithoutManagers keeps the log from hearing of some writes.
func (s *Story) WithoutManagers(do func()) {
	s.EachManager(s.Kill)
	do()
	s.EachManager(s.Start)
}

// PairOrAlone uses a shared volume, so that each workstation may write.
func PairOrAlone(t *testing.T, script func(s *Story, alone bool)) {
	for name, alone := range map[string]bool{"pair": false, "only copy": true} {
		t.Run(name, func(t *testing.T) { Tell(t, admin.NewVolume{Shared: true}, func(s *Story) { script(s, alone) }) })
	}
}

func (s *Story) Record() (u placement.Unit) {
	s.View(func(state *placement.State) { u = *state.UnitsOf(state.VolumeNamed("v").ID)[0] })
	return u
}

func (s *Story) Floor() cluster.Head { return s.Record().Floor }

// GoOnWithAnOldDisk cuts the power just after '2' was written over '1', unheard by the managers. One copy is
// reverted to before that, and the other stays away and is declared lost.
func (s *Story) GoOnWithAnOldDisk(old, away string) {
	c := s.Connect("w1", "g1")
	s.Write(c, '1')
	time.Sleep(3 * time.Second)
	revert, err := s.CopyDisk(old)
	s.Must(err)
	s.Isolate(true, s.Named("m")...)
	s.Write(c, '2')
	s.PowerCut(away, func() {
		s.Must(revert())
		s.Isolate(false, s.Named("m")...)
	})
	s.DiskLost(away)
	s.ExpectIn("v", map[int64]byte{0: '1'}) // nothing that runs knows better
}

func (s *Story) ExpectStoppedFor(returned string) {
	s.Helper()
	s.ExpectIn("v", map[int64]byte{0: Failing})
	waits := s.Status().Waits
	if !slices.ContainsFunc(waits, func(w admin.Wait) bool { return w.For == returned && strings.Contains(w.Reason, "use-aside "+returned) }) {
		s.Fatalf("the waits are %+v", waits)
	}
}

// SpoilChecksums overwrites those of the first 128 blocks on the primary, which stays the primary.
func (s *Story) SpoilChecksums() {
	s.Helper()
	s.Must(s.Stop(s.A, false))
	s.SpoilChecksumsOn(s.A)
	s.Must(s.Start(s.A))
}

// SpoilChecksumsOn is for a server that has stopped.
func (s *Story) SpoilChecksumsOn(server string) {
	s.Helper()
	f, err := s.Disk(server).Open("sums")
	s.Must(err)
	_, err = f.WriteAt(bytes.Repeat([]byte{0x5a}, 512), 0)
	s.Must(err)
	s.Must(f.Sync())
}

func (s *Story) ResyncSecondary() {
	s.Must(s.Start(s.B))
	s.Await("the resync", func() bool { return !s.Unit().Degraded })
}

func (s *Story) TrashVolume() {
	s.Helper()
	_, err := s.Admin().DeleteVolume(s.Context(), s.Volume(), admin.DeleteOptions{Force: true})
	s.Must(err)
}

// Twin starts a process in a server's name on another machine. Call stop before the story ends.
func (s *Story) Twin(name string, directory disk.FS) (stop func()) {
	s.Helper()
	self, host, log := s.nodes[name].Address, s.Net.Host("twin-"+name), slog.New(slog.DiscardHandler)
	self.Addr = "twin-" + self.Addr
	links := s.Link(self.Identity, host, log)
	links.Serve(host.Listen(self.Addr))
	twin, err := server.Start(s.Context(), server.Config{Link: links, Self: self, Managers: s.Managers, FS: directory, Log: log})
	s.Must(err)
	return func() {
		links.Close()
		twin.Close()
	}
}
