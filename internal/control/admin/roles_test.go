package admin

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"

	"causeway/internal/cluster"
)

// acting is an Endpoint whose calls come with a credential, as over HTTP.
type acting struct {
	Endpoint
	role cluster.Role
}

func (a acting) Call(ctx context.Context, c Call) (Reply, error) {
	c.Operator, c.Credential.Identity = "pat", cluster.Identity{Name: "pat", Role: a.role}
	return a.Endpoint.Call(ctx, c)
}

func TestEachRoleMayMakeOnlyItsOwnCalls(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		for _, service := range f.services { // the leader, and those that pass calls on
			for role, want := range map[cluster.Role][]string{
				cluster.Viewer:   nil,
				cluster.HelpDesk: {"create-snapshot", "readmit", "release-volume", "set-limit"},
			} {
				var commands, hidden []string
				for _, op := range slices.Sorted(maps.Keys(service.handlers)) {
					reply := must(acting{service, role}.Call(t.Context(), Call{Op: op}))(t)
					denied, asks := reply.Error != nil && reply.Error.Code == Denied, service.handlers[op].kind == question
					if asks && denied {
						hidden = append(hidden, op)
					} else if !asks && !denied {
						commands = append(commands, op)
					}
				}
				if !slices.Equal(commands, want) || !slices.Equal(hidden, []string{"backup"}) {
					t.Errorf("a %s may give the commands %q, and not ask %q", role, commands, hidden)
				}
			}
		}
	})
}

func TestAHelpDeskCannotLockASnapshot(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		for _, args := range []string{`{"volume":"a","name":"b","lock_seconds":60}`, `{"volume":"a","name":"b","lock_seconds":0,"LOCK_SECONDS":60}`} {
			reply := must(acting{f.services["m1"], cluster.HelpDesk}.Call(t.Context(), Call{Op: "create-snapshot", Args: []byte(args)}))(t)
			if reply.Error == nil || reply.Error.Code != Denied {
				t.Errorf("%s gave %+v", args, reply.Error)
			}
		}
	})
}

func TestTheLogNamesTheOperatorOfEachCommand(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		var log bytes.Buffer
		for _, service := range f.services {
			service.options.Log = slog.New(slog.NewTextHandler(&log, nil))
		}
		for _, role := range []cluster.Role{cluster.Viewer, cluster.Admin} {
			c := NewClient(acting{f.services["m1"], role})
			must(c.Status(t.Context()))(t)
			_, _ = c.PauseMoves(t.Context(), true)
		}
		lines := strings.Split(strings.TrimSpace(log.String()), "\n")
		for i, outcome := range []string{`outcome="denied`, "outcome=done"} {
			if len(lines) != 2 || !strings.Contains(lines[i], outcome) || !strings.Contains(lines[i], "operator=pat") {
				t.Fatalf("the log has:\n%s", &log)
			}
		}
	})
}

func TestRemovingTheLastEntryShutsEverybodyOut(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		must(f.CreateVolume(t.Context(), NewVolume{Name: "a", Size: 4096, Writers: []string{"farm1"}}))(t)
		v := must(f.EditAccess(t.Context(), AccessEdit{Name: "a", Remove: []string{"farm1"}}))(t)
		farm := cluster.Caller{Credential: cluster.Credential{Identity: cluster.Identity{Name: "farm1"}}}
		for _, caller := range []cluster.Caller{farm, {}} {
			if read, write := (&cluster.Volume{Readers: v.Readers, Writers: v.Writers}).Grants(caller, cluster.Revocations{}); read || write {
				t.Errorf("%+v is let in by %q and %q", caller, v.Readers, v.Writers)
			}
		}
		v = must(f.EditAccess(t.Context(), AccessEdit{Name: "a", AddWriters: []string{"farm2"}}))(t)
		if len(v.Readers) > 0 || !slices.Equal(v.Writers, []string{"farm2"}) {
			t.Errorf("the lists are %q and %q", v.Readers, v.Writers)
		}
	})
}
