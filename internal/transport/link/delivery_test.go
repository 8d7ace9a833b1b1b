package link_test

import (
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

func TestOnlyAKernelThatHasACallKeepsIt(t *testing.T) {
	simulate(t, 1, 5, func(t *testing.T, f *fleet) {
		f.linkUp()
		f.Host("s1").Pause()
		f.Host("s2").Kill()
		f.Host("s3").Crash()
		f.Impair("g1", "s4", simnet.Damage{MaxPacket: 1})
		f.cut("g1", "s5")
		for name, kept := range map[string]bool{"s1": true, "s2": false, "s3": false, "s4": false, "s5": false} {
			peer := f.peer("g1", name)
			delivery := peer.Follow(peer.Call(wire.KindIO, nil, buf.Buf{}, nil))
			var keptFor string
			for i := 0; i < 100 && keptFor == ""; i++ {
				time.Sleep(ms)
				keptFor = delivery.KeptFor()
			}
			if (keptFor != "") != kept || kept && keptFor != peer.Process() {
				t.Errorf("the call to %s is kept for %q", name, keptFor)
			}
		}
	})
}

func TestARealKernelKeepsAnUnansweredCall(t *testing.T) {
	gateway, server, _ := toServer(t, false)
	peer, held := gateway.Peer("s1", link.Main), make(chan *link.Request, 1)
	server.Handle(wire.KindIO, func(r *link.Request) { held <- r })
	delivery := peer.Follow(peer.Call(wire.KindIO, nil, buf.Buf{}, nil))
	defer (<-held).Reply(wire.OK, nil, buf.Buf{})
	for deadline := time.Now().Add(time.Minute); delivery.KeptFor() == ""; time.Sleep(ms) {
		if time.Now().After(deadline) {
			t.Fatal("the call has been read, but does not count as kept")
		}
	}
}

// The manager's first answer meets the reset while its kernel still has the later calls.
func TestAManagerReadsTheCallsOfAServerThatDiedDuringItsPause(t *testing.T) {
	ca := must(pki.NewCA())
	manager, address := onLoopback(t, ca, "m1", cluster.Manager, link.TCP{})
	server, _ := onLoopback(t, ca, "s1", cluster.Server, link.TCP{})
	server.Learn(address)
	const posts = 40
	paused, read := make(chan struct{}), make(chan struct{}, posts+1)
	manager.Handle(wire.KindRound, func(r *link.Request) {
		fromDead := r.From.Name == "s1"
		if r.Reply(wire.OK, nil, buf.Buf{}); fromDead {
			read <- struct{}{}
			<-paused
		}
	})
	peer := server.Peer("m1", link.Main)
	post := func() link.Delivery {
		return peer.Follow(peer.Call(wire.KindRound, make([]byte, 1000), buf.Buf{}, func(wire.Code, []byte, buf.Buf) {}))
	}
	post()
	<-read
	for range posts {
		for delivery := post(); delivery.KeptFor() == ""; {
			time.Sleep(ms)
		}
	}
	server.Close()
	other, _ := onLoopback(t, ca, "s2", cluster.Server, link.TCP{})
	other.Learn(address)
	_ = call(other.Peer("m1", link.Main), wire.KindRound, nil, buf.Buf{}) // whose reader sends all the answers that wait
	time.Sleep(50 * ms)
	close(paused)
	for i := range posts {
		select {
		case <-read:
		case <-time.After(10 * time.Second):
			t.Fatalf("the manager read %d of the %d calls that its kernel had kept", i, posts)
		}
	}
}
