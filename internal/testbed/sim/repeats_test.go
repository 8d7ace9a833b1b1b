package sim

import (
	"encoding/json"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
)

// repeatable returns a function that makes one call, with the same key each time.
func (s *story) repeatable(op string, args any) func() *admin.Error {
	text, err := json.Marshal(args)
	s.must(err)
	return func() *admin.Error {
		s.Helper()
		reply, err := s.runningManagers()[0].service.Call(s.Context(), admin.Call{Op: op, Args: text, ID: 7})
		s.must(err)
		return reply.Error
	}
}

func TestARepeatedReleaseSucceedsWhileTheServersAreAway(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.write(s.connect("w1", "g1"), '1')
		release := s.repeatable("release-volume", map[string]any{"name": "v"})
		if e := release(); e != nil {
			s.Fatal(e)
		}
		s.write(s.connect("w2", "g2"), '2')
		s.must(s.kill(s.a))
		s.must(s.kill(s.b))
		if e := release(); e != nil || s.volume().Owner == nil {
			s.Errorf("the repeat got %v, and the owner is %v", e, s.volume().Owner)
		}
	})
}

// The release is in the log, but nobody has seen its fence arrive.
func TestARepeatedReleaseWaitsForAFenceThatHasNotArrived(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.write(s.connect("w1", "g1"), '1')
		s.must(s.kill(s.a))
		s.must(s.kill(s.b))
		if e := s.repeatable("release-volume", map[string]any{"name": "v", "force": true})(); e != nil {
			s.Fatal(e)
		}
		release := s.repeatable("release-volume", map[string]any{"name": "v"})
		if e := release(); e == nil || e.Code != admin.Unavailable {
			s.Errorf("with the servers away, the repeat got %v", e)
		}
		s.must(s.Start(s.a))
		s.must(s.Start(s.b))
		s.await("the repeat to succeed", func() bool { return release() == nil })
	})
}

func TestARepeatedReleaseWaitsForItsOwnVolumeInTheTrash(t *testing.T) {
	for name, reused := range map[string]bool{"no such name": false, "namesake": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				s.write(s.connect("w1", "g1"), '1')
				s.must(s.kill(s.a))
				s.must(s.kill(s.b))
				if e := s.repeatable("release-volume", map[string]any{"name": "v", "force": true})(); e != nil {
					s.Fatal(e)
				}
				s.trashVolume()
				if reused {
					time.Sleep(10 * time.Second)
					_, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "v", Size: mib})
					s.must(err)
				}
				release := s.repeatable("release-volume", map[string]any{"name": "v"})
				if e := release(); e == nil || e.Code != admin.Unavailable {
					s.Errorf("with the servers away, the repeat got %v", e)
				}
				s.must(s.Start(s.a))
				s.must(s.Start(s.b))
				s.await("the repeat to succeed", func() bool { return release() == nil })
			})
		})
	}
}

func TestARepeatDuringARestoreIsNotToldThatNothingChanged(t *testing.T) {
	create := map[string]any{"name": "later", "size": mib}
	for name, first := range map[string]string{"in the backup": "before", "only on the servers": "after", "new": "never"} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				call := s.repeatable("create-volume", create)
				succeed := func(when string) {
					if e := call(); e != nil {
						s.Fatalf("%s, the call got %v", when, e)
					}
				}
				if first == "before" {
					succeed("before the backup")
				}
				restore := s.backUp()
				if first == "after" {
					succeed("after the backup")
				}
				restore(true)
				for range 2 {
					if first == "before" {
						succeed("during the restore")
					} else if e := call(); e == nil || e.Code != admin.Unavailable {
						s.Errorf("during the restore, the call got %#v", e)
					}
				}
				s.within(time.Second, "a client's new command", func() {
					if _, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "other", Size: mib}); err == nil || err.Error() != placement.ErrRestoring.Error() {
						s.Errorf("a client's new command got %v", err)
					}
				})
				s.finishRestore()
				succeed("after the restore")
				if volumes, err := s.Admin().Volumes(s.Context()); err != nil || len(volumes) != 2 {
					s.Errorf("the volumes are %+v: %v", volumes, err)
				}
			})
		})
	}
}

// One of two units is accepted, so that the server is still on offer for the other.
func TestARepeatedAcceptanceSucceedsWhileItsServerIsAway(t *testing.T) {
	for _, op := range []string{"accept-loss", "use-aside"} {
		t.Run(op, func(t *testing.T) {
			tellOn(t, twoServers, admin.NewVolume{Size: 2 * mib, UnitSize: mib}, func(s *story) {
				c := s.connect("w1", "g1")
				s.fill(c, 2, '1')
				s.must(s.kill(s.b))
				s.fill(c, 2, '2')
				c.Close()
				s.release(true)
				s.must(s.kill(s.a))
				s.must(s.Start(s.b))
				time.Sleep(10 * time.Second)
				server, list := s.b, s.Admin().Stuck
				if op == "use-aside" {
					s.acceptLoss(s.b)
					s.must(s.Start(s.a))
					time.Sleep(10 * time.Second)
					server, list = s.a, s.Admin().Aside
				}
				risks, err := list(s.Context(), server)
				if s.must(err); len(risks) != 2 {
					s.Fatalf("the risks are %+v", risks)
				}
				accept := s.repeatable(op, map[string]any{"name": server, "risks": risks[:1]})
				if e := accept(); e != nil {
					s.Fatal(e)
				}
				s.must(s.kill(server))
				if e := accept(); e != nil {
					s.Errorf("the repeat got %v", e)
				}
			})
		})
	}
}
