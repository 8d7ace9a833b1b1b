package manager

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

func TestTheFleetConnectsToOneKilledServerButNotToARack(t *testing.T) {
	inFleet(t, func(f *fleet) {
		var connections atomic.Int64 // that one gateway is asked for
		f.nodes["g1"].link.Handle(wire.KindRecall, func(call *link.Request) {
			var q wire.Recall
			if err := wire.Unmarshal(call.Header, &q); err != nil {
				t.Error(err)
			}
			connections.Add(int64(len(q.Refusing)))
			call.Reply(wire.Busy, nil, buf.Buf{})
		})
		l, asker := f.leader().leader.Load(), f.id("s3")
		var rounds sync.WaitGroup
		kill := func(name string) {
			f.net.Host(name).Kill()
			rounds.Go(func() {
				began := time.Now()
				down := l.convict(f.t.Context(), f.id(name), asker)
				if took := time.Since(began); down == nil || took > 100*time.Millisecond {
					t.Errorf("after %v of virtual time, the verdict on %s is %v", took, name, down)
				}
			})
		}

		kill("s2")
		rounds.Wait()
		if connections.Swap(0) == 0 {
			t.Error("one killed server was left to the witnesses")
		}
		for i := 1; i <= 90; i += racks {
			kill(fmt.Sprint("s", i))
		}
		rounds.Wait()
		if all := int(connections.Load()) * len(f.nodes); all > mostConnections {
			t.Errorf("a killed rack cost the fleet %d connections", all)
		}
	})
}
