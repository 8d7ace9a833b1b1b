package snapshots

import (
	"errors"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// passOverALockedSnapshot leaves the only copy of v@a, which reads '2', set aside on A. B serves '1'.
func passOverALockedSnapshot(o *operator, meanwhile func()) {
	o.FailDeputies()
	o.WriteTo("v", map[int64]byte{0: '1'})
	o.Must(o.Kill(o.B))
	o.WriteTo("v", map[int64]byte{0: '2'})
	o.Must(o.create("a", 86400))
	o.Must(errors.Join(o.Kill(o.A), o.Start(o.B)))
	time.Sleep(10 * time.Second)
	o.AcceptLoss(o.B)
	meanwhile()
	o.Must(o.Start(o.A))
	time.Sleep(10 * time.Second)
	o.Whole()
}

// expectOnlyHiddenByB goes from A's copy to B's, which lacks a locked snapshot, and back.
func expectOnlyHiddenByB(o *operator, snapshot string, image []byte) {
	o.Helper()
	risks, err := o.Admin().Aside(o.Context(), o.B)
	o.ExpectRisk(risks, err, "would give I/O errors here: v@"+snapshot+".")
	o.Must(o.UseAside(o.B))
	o.ExpectRefusal(discardAside(o.Story, o.A), "v@"+snapshot+" is locked")
	o.Must(o.UseAside(o.A))
	o.expect(snapshot, image)
}

func TestALockRefusesToGiveUpTheDiskOfItsLastCopyThoughThatIsSetAside(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		passOverALockedSnapshot(&operator{Story: s}, func() {})
		_, err := s.Admin().DiskLost(s.Context(), s.A, nil)
		s.ExpectRefusal(err, "v@a is locked")

		s.Must(s.Kill(s.A))
		time.Sleep(10 * time.Second)
		s.DiskLost(s.A) // a disk that is really gone cannot be kept
		s.ExpectRefusal(discardAside(s, s.A), "v@a is locked")
	})
}

func TestALockKeepsACopyAsideWhileTheOthersAreOutOfReach(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.Must((&operator{Story: s}).create("a", 86400))
		s.PowerCut(s.A, func() {})
		s.DiskLost(s.A)
		s.AwaitRebuild(s.A)
		s.Must(s.Start(s.A))
		current := s.Unit().Copies
		s.Must(errors.Join(s.Kill(current[0]), s.Kill(current[1])))
		time.Sleep(10 * time.Second)
		s.ExpectRefusal(discardAside(s, s.A), "v@a is locked")

		s.Must(errors.Join(s.Start(current[0]), s.Start(current[1])))
		time.Sleep(10 * time.Second)
		s.Must(discardAside(s, s.A))
	})
}

func TestALockKeepsNoEmptyCopyAside(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		passOverALockedSnapshot(&operator{Story: s}, func() { s.Must(s.Wipe(s.A)) })
		s.Must(discardAside(s, s.A))
	})
}

// With a later snapshot, the copy that lacks the locked one has a gap.
func TestALockLeavesTheWayBackOpenAndKeepsItsCopy(t *testing.T) {
	t.Parallel()
	for name, laterSnapshots := range map[string]int{"no later snapshot": 0, "a later snapshot": 1} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, oneUnit, func(s *sim.Story) {
				o := &operator{Story: s}
				passOverALockedSnapshot(o, func() {})
				c := s.Connect("w3", "g1")
				s.Write(c, '3')
				c.Disconnect(s.Context())
				for range laterSnapshots {
					o.snapshot()
				}
				s.Must(s.UseAside(s.A))
				s.Whole()
				second := s.Unit().Copies[1]

				risks, err := s.Admin().Aside(s.Context(), s.B)
				s.ExpectRisk(risks, err, "would give I/O errors here: v@a.")
				s.Must(s.UseAside(s.B))
				s.ExpectIn("v", map[int64]byte{0: '3'})
				s.ExpectRefusal(discardAside(s, s.A), "v@a is locked")
				s.Must(discardAside(s, second))
				s.Must(s.UseAside(s.A))
				s.Expect(o.open("a"), '2')
			})
		})
	}
}

func TestALockKeepsNoDeadServerAndItsDiskStaysWhole(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o := &operator{Story: s}
		passOverALockedSnapshot(o, func() {})
		s.Must(s.Kill(s.A))
		time.Sleep(10 * time.Second)
		_, err := s.Admin().Remove(s.Context(), s.A)
		s.ExpectRefusal(err, "set aside")
		s.DiskLost(s.A)
		_, err = s.Admin().Remove(s.Context(), s.A)
		s.Must(err)

		s.Must(s.Start(s.A))
		time.Sleep(time.Minute)
		s.ExpectRefusal(discardAside(s, s.A), "v@a is locked")
		s.Must(s.UseAside(s.A))
		s.Expect(o.open("a"), '2')
	})
}
