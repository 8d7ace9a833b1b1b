package admin

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

func (f *fleet) callAs(id cluster.Nonce, op, args string) Reply {
	f.t.Helper()
	leader, _ := f.roles()
	return must(f.services[leader].Call(f.t.Context(), Call{Op: op, Args: json.RawMessage(args), ID: id}))(f.t)
}

func TestARepeatedRemovalLeavesAManagerThatWasAddedAgain(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		_, follower := f.roles()
		args := `{"name":"` + follower + `"}`
		first := f.callAs(7, opRemoveManager.name, args)
		must(f.AddManager(t.Context(), follower, follower+":1"))(t)
		if again := f.callAs(7, opRemoveManager.name, args); first.Error != nil || again.Error != nil || len(f.status().Managers) != 3 {
			t.Errorf("the answers were %+v and %+v, and the managers are %+v", first, again, f.status().Managers)
		}
	})
}

func TestARepeatedDeletionGetsItsFirstOutcome(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		for _, l := range f.gatewayLinks {
			link.Answer(l, wire.KindClients, func(_ context.Context, _ cluster.Identity, q wire.Clients) ([]string, wire.Code) {
				if q.Volume == 1 {
					return nil, wire.OK
				}
				return []string{"edit1"}, wire.OK
			})
		}
		f.create("a")
		first := f.callAs(7, opDeleteVolume.name, `{"name":"a"}`)
		f.create("a")
		if again := f.callAs(7, opDeleteVolume.name, `{"name":"a"}`); first.Error != nil || again.Error != nil || len(must(f.Volumes(t.Context()))(t)) != 1 {
			t.Errorf("the answers were %v and %v", first.Error, again.Error)
		}
	})
}

func TestOversizedArgumentsNeverReachTheLog(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		leader, _ := f.roles()
		before := f.services[leader].manager.Status().Applied
		for op, args := range map[string]string{
			opCreateVolume.name: `{"size":4096,"name":"` + strings.Repeat("n", 1<<20) + `"}`,
			opDiscardAside.name: `{"name":"s1","risks":[` + strings.Repeat("{},", maxObjects) + `{}]}`,
		} {
			if e := f.callAs(0, op, args).Error; e == nil || e.Code != Invalid || len(e.Message) > 200 {
				t.Errorf("%s was answered with %.200v", op, e)
			}
		}
		if after := f.services[leader].manager.Status().Applied; after != before {
			t.Errorf("the log went from %d entries to %d", before, after)
		}
	})
}

func TestARepeatMayWordItsArgumentsInAnotherWay(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		id := func(args string) cluster.Nonce {
			id, _ := f.services["m1"].identify(Call{Op: opDeleteVolume.name, Args: json.RawMessage(args)}, "key")
			return id
		}
		first := id(`{"name":"a","now":true}`)
		if first != id(`{ "now": true, "force": false, "name": "a" }`) || first == id(`{"name":"b","now":true}`) {
			t.Error("a call is not known by its key and what its arguments mean")
		}
	})
}

func TestConsentForEveryUnitOfAClusterFitsInOneCall(t *testing.T) {
	risk := Risk{Unit: cluster.UnitOf(1<<24, 99_999), Epoch: 1 << 38, Volume: "masters", Loss: strings.Repeat("lost ", 40)}
	args := must(json.Marshal(acceptance{"s1", slices.Repeat([]Risk{risk}, placement.MaxUnits)}))(t)
	got, err := decodeArgs[acceptance]("accept-loss", args)
	if err != nil || len(args) > maxArgs || got.Risks[0].agreed() != risk.agreed() {
		t.Errorf("the call has %d bytes (%v)", len(args), err)
	}
}

func TestARepeatOfADeletionThatWasRefusedAsInUseIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		var closed atomic.Bool
		for _, l := range f.gatewayLinks {
			link.Answer(l, wire.KindClients, func(context.Context, cluster.Identity, wire.Clients) ([]string, wire.Code) {
				if closed.Load() {
					return nil, wire.OK
				}
				return []string{"edit1"}, wire.OK
			})
		}
		f.create("a")
		first := f.callAs(7, opDeleteVolume.name, `{"name":"a"}`)
		closed.Store(true)
		again := f.callAs(7, opDeleteVolume.name, `{"name":"a"}`)
		if first.Error == nil || again.Error == nil || *first.Error != *again.Error || len(must(f.Volumes(t.Context()))(t)) != 1 {
			t.Errorf("the answers were %v and %v", first.Error, again.Error)
		}
	})
}
