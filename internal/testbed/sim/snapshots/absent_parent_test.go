package snapshots

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster/iqn"
	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/iscsiclient"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// opener connects to a volume.
type opener func(volume string) *nbdclient.Client

// tellOfAClone tells a story at a gateway, and through attach.
func tellOfAClone(t *testing.T, script func(*sim.Story, opener)) {
	for _, way := range []string{"gateway", "attach"} {
		t.Run(way, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Size: 64 * sim.MiB, UnitSize: 64 * sim.MiB}, func(s *sim.Story) {
				ctx, detach := context.WithCancel(s.Context())
				defer detach()
				script(s, func(volume string) *nbdclient.Client {
					dial := s.Dial("w2", "g1")
					if way == "attach" {
						socket, err := s.Attach(ctx, "w2", volume)
						s.Must(err)
						dial = socket
					}
					c, err := s.OpenExport(dial, volume+"/t")
					s.Must(err)
					s.Cleanup(c.Close)
					return c
				})
			})
		})
	}
}

// cloneElsewhere returns a clone of a volume as it is now, with no copy on A or B.
func cloneElsewhere(s *sim.Story, volume string) string {
	_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: volume, Name: "s"})
	s.Must(err)
	for i := range 30 {
		name := fmt.Sprint(volume, "-", i)
		_, err := s.Admin().CloneVolume(s.Context(), admin.NewClone{Volume: volume, Snapshot: "s", Name: name})
		s.Must(err)
		units, err := s.Admin().Placement(s.Context(), name)
		s.Must(err)
		if copies := units[0].Copies; !slices.Contains(copies, s.A) && !slices.Contains(copies, s.B) {
			return name
		}
	}
	s.Fatal("every clone shares a server with its parent")
	return ""
}

// orphan writes a clone's first block, and kills the servers of v.
func orphan(s *sim.Story, c *nbdclient.Client) {
	s.Write(c, 'c')
	s.Must(s.Kill(s.A))
	s.Must(s.Kill(s.B))
	time.Sleep(3 * time.Second)
	s.Expect(c, 'c')
}

func TestAClonesOwnBlocksDoNotWaitForItsParent(t *testing.T) {
	for _, depth := range []int{1, 2} {
		t.Run(fmt.Sprint(depth, "-deep"), func(t *testing.T) {
			tellOfAClone(t, func(s *sim.Story, open opener) {
				name := "v"
				for range depth {
					name = cloneElsewhere(s, name)
				}
				c := open(name)
				orphan(s, c)
				var outcomes []func() error
				for i := range int64(40) {
					outcomes = append(outcomes, s.BeginRead(c, (i+1)*sim.MiB, sim.MiB))
				}
				for end := time.Now().Add(sim.Deadline); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
					s.Within(2*time.Second, "a read of the clone's own block", func() { s.Expect(c, 'c') })
				}
				s.Within(5*time.Second, "the errors", func() {
					for _, outcome := range outcomes {
						s.ExpectError("a read of the parent's blocks", outcome(), nbd.EIO)
					}
				})
			})
		})
	}
}

func TestRequestsThatWaitForAParentHoldUpNoWriteAndEndWhenItReturns(t *testing.T) {
	tellOfAClone(t, func(s *sim.Story, open opener) {
		want := bytes.Repeat([]byte{'p'}, 2*sim.MiB)
		s.Must(s.Connect("w1", "g1").Write(want, sim.MiB))
		c := open(cloneElsewhere(s, "v"))
		orphan(s, c)
		var outcomes []func() error
		for i := range int64(600) { // more than a flow has under way, and each sector twice
			offset, b := i%300*4096, byte(i/300)
			outcomes = append(outcomes, s.BeginWrite(c, sim.MiB+offset, 512, b), s.BeginRead(c, 8*sim.MiB+offset, 4096))
			copy(want[offset:], bytes.Repeat([]byte{b}, 512))
		}
		time.Sleep(3 * time.Second)
		s.Within(sim.Prompt, "a write of a whole block", func() { s.Write(c, 'd') })
		s.Must(s.Start(s.A))
		s.Must(s.Start(s.B))
		for _, outcome := range outcomes {
			s.Must(outcome())
		}
		expectBytes(s, c, sim.MiB, want)
	})
}

func expectBytes(s *sim.Story, c *nbdclient.Client, offset int64, want []byte) {
	s.Helper()
	got := make([]byte, len(want))
	s.Must(c.Read(got, offset))
	if !bytes.Equal(got, want) {
		s.Errorf("the %d bytes at %d are wrong", len(want), offset)
	}
}

func TestAClonesQueuedWriteFailsByItsDeadline(t *testing.T) {
	tellOfAClone(t, func(s *sim.Story, open opener) {
		c := open(cloneElsewhere(s, "v"))
		orphan(s, c)
		s.BeginWrite(c, sim.MiB, 512, '1')
		time.Sleep(2 * time.Second)
		s.Within(sim.Deadline+5*time.Second, "the error", func() {
			s.ExpectError("the second write", c.Write(make([]byte, 512), sim.MiB), nbd.EIO)
		})
	})
}

func TestABadBlockThatACloneHasOverwrittenFailsNoRead(t *testing.T) {
	for name, spoilB := range map[string]func(*sim.Story){
		"rotten on both": func(s *sim.Story) { s.Rot(s.B, sim.BlockOf('B')) },
		"the other away": func(s *sim.Story) { s.Must(s.Kill(s.B)) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfAClone(t, func(s *sim.Story, open opener) {
				want := slices.Concat(sim.BlockOf('a'), sim.BlockOf('B'), sim.BlockOf('c'))
				s.Must(s.Connect("w1", "g1").Write(want, 0))
				clone := cloneElsewhere(s, "v")
				s.Restart(s.A, s.B)
				s.Whole()
				s.Rot(s.A, sim.BlockOf('B'))
				spoilB(s)
				c := open(clone)
				write := func(offset, size int, b byte) {
					s.Must(s.BeginWrite(c, int64(offset), size, b)())
					copy(want[offset:], bytes.Repeat([]byte{b}, size))
				}
				s.ExpectError("a read of the bad block", c.Read(make([]byte, 8192), 0), nbd.EIO)
				write(4096, 4096, 'n')
				for _, r := range [][2]int{{0, 8192}, {4096, 12288}, {0, 12288}, {100, 9000}} {
					expectBytes(s, c, int64(r[0]), want[r[0]:r[1]])
				}
				write(8192-512, 1024, 'w')
				write(4096-512, 1024, 'x')
				expectBytes(s, c, 0, want)
			})
		})
	}
}

func TestAnAttachTakesNoLoginWhileAParentHasNoRoute(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		ctx, detach := context.WithCancel(s.Context())
		defer detach()
		clone := cloneElsewhere(s, "v")
		_, err := s.AttachPatiently(ctx, "w2", clone)
		s.Must(err)
		logIn := func() (*iscsiclient.Client, error) {
			conn, err := s.Net.Host("w2").Dial(ctx, "w2:iscsi")
			s.Must(err)
			s.Cleanup(func() { _ = conn.Close() })
			return iscsiclient.Login(conn, "iqn.1993-08.org.debian:w2", iqn.Target{Volume: clone}.String())
		}
		c, err := logIn()
		s.Must(err)
		s.Must(c.Write(0, sim.BlockOf('c')).Do()) // so the read begins in a block of the clone's own
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		time.AfterFunc(10*time.Second, c.Drop)
		_ = c.Read(0, 8192).Do()
		for range 6 {
			time.Sleep(5 * time.Second)
			if _, err = logIn(); err == nil {
				s.Fatal("a login succeeded in the outage")
			}
		}
		s.Must(s.Start(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(30 * time.Second)
		c, err = logIn()
		s.Must(err)
		s.Must(c.Read(0, 8192).Do())
	})
}
