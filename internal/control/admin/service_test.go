package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
)

func TestNoAnswerHoldsNull(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		check := func(s *Service) {
			t.Helper()
			for name, h := range s.handlers {
				for _, args := range []string{``, `{"name":"a"}`, `{"name":"s1"}`, `{"epoch":1}`, `{"changes":true}`} {
					if h.kind == question && name != opBackup.name {
						reply := must(s.Call(t.Context(), Call{Op: name, Args: json.RawMessage(args)}))(t)
						// A free volume's owner is the one null that scripts are told to expect.
						if bytes.Count(reply.Result, []byte("null")) > bytes.Count(reply.Result, []byte(`"owner":null`)) {
							t.Errorf("%s %s: %s", name, args, reply.Result)
						}
					}
				}
			}
		}
		leader, follower := f.roles()
		check(f.services[leader])
		f.create("a")
		f.cut("g1", "s1", "s2", "s3", "s4", "s5", "s6")
		time.Sleep(20 * time.Second)
		check(f.services[leader])
		f.cut(follower, f.names...)
		check(f.services[follower])
	})
}

func TestStatusFollowsAFault(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		f.create("a")
		before := f.status()
		f.cut("s1", "g1", "g2", "g3")
		settled := false
		s := before
		for deadline := time.Now().Add(30 * time.Second); len(s.Verdicts) == 0 && time.Now().Before(deadline); s = f.status() {
			settled = settled || len(s.Settling) > 0
			time.Sleep(100 * time.Millisecond)
		}
		if !settled || len(s.Verdicts) != 1 {
			t.Fatalf("saw it settle: %v; verdicts: %+v", settled, s.Verdicts)
		}
		v := s.Verdicts[0]
		if v.Kind != cluster.VerdictServer || !strings.Contains(v.Suspect, "s1 (rack r1)") || !slices.Equal(v.Volumes, []string{"a"}) {
			t.Errorf("verdict: %+v", v)
		}
		if m := must(f.Matrix(t.Context()))(t); m.Servers[1].Name != "s4" || strings.Join(m.Rows, " ") != "XXX ... ... ... ... ..." {
			t.Errorf("matrix: %+v", m)
		}
		if d := must(f.Decisions(t.Context(), DecisionFilter{Since: before.Epoch}))(t); d[0].Epoch != before.Epoch+1 || d[0].Verdict != v.Kind {
			t.Errorf("decisions: %+v", d)
		}
		if e := must(f.Explain(t.Context(), v.Epoch))(t); len(e.Evidence) == 0 || len(e.Alternatives) == 0 || len(e.Changes) == 0 {
			t.Errorf("explanation: %+v", e)
		}
	})
}

func TestCreateReturnsOnceGatewaysKnow(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		f.cut("g3", f.names...)
		f.net.Host("g2").Pause()
		time.AfterFunc(time.Second, f.net.Host("g2").Resume)
		before := f.status().Epoch
		f.create("a")
		for _, g := range []string{"g1", "g2"} {
			if f.members[g].View().Epoch <= before {
				t.Errorf("%s does not know the volume", g)
			}
		}
	})
}

func TestFollowerCutFromTheLeaderStillGivesItsAnswers(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		leader, follower := f.roles()
		f.cut(leader, follower)
		f.Client = NewClient(f.services[follower])
		f.create("a")
		if s := f.status(); s.Stale || s.Volumes != 1 {
			t.Errorf("status: %+v", s)
		}
	})
}

func TestDeposedLeaderNeverPassesForFresh(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		old, follower := f.roles()
		f.cut(old, f.names...)
		alone := NewClient(f.services[old])
		alone.AcceptStale = true
		if s := must(alone.Status(t.Context()))(t); !s.Stale || s.Leader != "" || s.AnsweredBy != old {
			t.Errorf("status from the isolated leader: %+v", s)
		}
		if _, err := alone.OnlyCopies(t.Context(), "s1"); err == nil {
			t.Error("a dry run was answered from stale state")
		}
		f.Client = NewClient(f.services[old], f.services[follower])
		f.create("a")
		if volumes := must(f.Volumes(t.Context()))(t); len(volumes) != 1 {
			t.Errorf("volumes: %+v", volumes)
		}
	})
}

// A deletion's answer is lost, the leader changes, and someone makes a volume of
// the same name before the retry arrives.
func TestLateRetryChangesNothing(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		f.create("a")
		leader, follower := f.roles()
		var lost *Reply
		forgetful := NewClient(endpointFunc(func(ctx context.Context, c Call) (Reply, error) {
			reply, err := f.services[follower].Call(ctx, c)
			if lost != nil {
				return reply, err
			}
			lost = &reply
			f.cut(leader, f.names...)
			f.create("a")
			return Reply{}, errors.New("connection reset")
		}))
		done := must(forgetful.DeleteVolume(t.Context(), Volume{Name: "a"}, DeleteOptions{Force: true}))(t)
		if again := must(json.Marshal(done))(t); !bytes.Equal(again, lost.Result) {
			t.Errorf("the retry gave %s, and the first attempt %s", again, lost.Result)
		}
		must(f.Volume(t.Context(), "a"))(t)
	})
}

func TestBadCallsChangeNothing(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		f.create("a")
		before := f.status().Epoch
		for _, test := range []struct {
			op, args string
			want     Code
		}{
			{"format", `{}`, NotFound},
			{"maintenance", `{"server":"s1","on":true}`, Invalid},
			{"create-volume", `[`, Invalid},
			{"create-volume", `{"name":"a","size":4096,"open":true}`, Refused},
			{"create-volume", `{"name":"<b>","size":4096,"open":true}`, Refused},
			{"delete-volume", `{}`, Invalid},
			{"delete-volume", `{"name":"a","id":99}`, Refused},
			{"disk-lost", `{}`, Invalid},
			{"remove", `{"name":"s1"}`, Refused},
			{"set", `{"window":"3s","calm":"soon"}`, Refused},
			{"add-manager", `{"name":"m4","addr":"nowhere"}`, Invalid},
			{"explain", `{"epoch":9999}`, NotFound},
		} {
			reply := must(f.services["m1"].Call(t.Context(), Call{Op: test.op, Args: json.RawMessage(test.args)}))(t)
			if reply.Error == nil || reply.Error.Code != test.want {
				t.Errorf("%s %s: got %+v, want %s", test.op, test.args, reply.Error, test.want)
			}
		}
		if after := f.status().Epoch; after != before {
			t.Errorf("the epoch went from %d to %d", before, after)
		}
	})
}

func TestRemovingTheLeaderSucceeds(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		leader, _ := f.roles()
		must(f.RemoveManager(t.Context(), leader))(t)
		if s := f.status(); len(s.Managers) != 2 || s.Leader == leader || s.Stale {
			t.Errorf("status: %+v", s)
		}
	})
}
