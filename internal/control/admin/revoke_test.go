package admin

import (
	"context"
	"strings"
	"testing"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

func TestARevocationEndsItsHoldersRunningCommand(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		for _, s := range f.services { // as one that first waits for gateways or servers
			handle(s, op[none, Done]{"slow", command}, func(ctx context.Context, c Call, _ none) (Done, error) {
				wait.Sleep(ctx, 30*time.Second)
				_, err := s.commit(ctx, c, placement.Command{ChangeGroup: &placement.ChangeGroup{Name: "late", Replace: true}})
				return Done{}, err
			})
		}
		replies := make(chan Reply)
		go func() {
			replies <- must(acting{f.services["m1"], cluster.Admin}.Call(t.Context(), Call{Op: "slow"}))(t)
		}()
		time.Sleep(time.Second)
		must(f.Revoke(t.Context(), Revocation{Names: []string{"pat"}}))(t)
		if reply := <-replies; reply.Error == nil || reply.Error.Code != Denied {
			t.Errorf("the command gave %v", reply.Error)
		}
		time.Sleep(time.Second)
		if len(must(f.Groups(t.Context()))(t)) > 0 {
			t.Error("it acted after the revocation")
		}
	})
}

func TestNoRevocationCostsTheManagersTheirQuorum(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		followers := dropped([]string{"m1", "m2", "m3"}, []string{must(f.Status(t.Context()))(t).Leader})
		refuses := func(names ...string) {
			t.Helper()
			if _, err := f.Revoke(t.Context(), Revocation{Names: names}); err == nil || !strings.Contains(err.Error(), "would have no quorum") {
				t.Fatalf("revoking %s gave %v", names, err)
			}
		}
		refuses(followers...)
		must(f.Revoke(t.Context(), Revocation{Names: followers[:1]}))(t)
		refuses(followers[1])
	})
}
