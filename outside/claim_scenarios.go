package main

import (
	"fmt"
	"sync"
	"time"

	"causeway/outside/nbd"
)

// The export VOLUME/TAG/own/START.
var claimScenarios = []scenario{
	{"claim-shuts-others-out", func(t *trial) { t.up(3, 2); claimShutsOthersOut(t.create("v", 1, mib), "g1", "g2") }},
	{"claim-behind-attach", func(t *trial) {
		t.up(3, 2)
		v := t.create("v", 1, mib)
		v.workstation("host").moveToAPort()
		claimShutsOthersOut(v, "host", "host")
	}},
	{"claim-races", claimsRace},
	{"claim-given-up", claimsGivenUp},
	{"claim-of-a-shared-volume", claimOfASharedVolume},
}

const claimant = alice + "/one/own/1"

func claimShutsOthersOut(v *volume, here, there string) {
	t := v.t
	early, sleeper := v.connect(bob+"/early", there), &guest{v: v, identity: bob + "/sleeper"}
	sleeper.connect(there).Drop()
	owner := v.connect(claimant, here)
	t.expect(v.owner() != "", "the volume has no owner after a claim")
	for _, identity := range []string{bob + "/rival", bob + "/rival/own/1", claimant} {
		c := v.connect(identity, there)
		t.expect(c.ReadOnly, "%s got a writable export beside a claimant that had yet to write", identity)
		c.goodbye()
	}
	early.shutOut("after another had claimed the volume")
	owner.works("after its claim")
	owner.Drop()
	v.connect(bob+"/rival/own/1", there).shutOut("while the claimant was away")
	v.connect(claimant, there).goodbye() // it is the owner again, though it has not written
	t.expect(v.owner() == "", "a claimant's goodbye left the volume to %s", v.owner())
	sleeper.identity += "/own/1"
	sleeper.connect(here).shutOut("from an outdated cache, by claiming the volume")
	v.connect(carol+"/new/own/1", here).works("on a free volume")
	v.audit("g2")
}

// Three guests start at once, two of them with one tag. None leaves until all have their answers.
func claimsRace(t *trial) {
	t.up(3, 3)
	v := t.create("v", 1, mib)
	won := 0
	for round := range 150 {
		clients := make([]*client, 3)
		var opening sync.WaitGroup
		for i, gateway := range t.named("gateway") {
			opening.Go(func() { clients[i], _ = v.dial(fmt.Sprintf("%s/%d-%d/own/1", alice, round, i/2), gateway) }) // one may get an error
		}
		opening.Wait()
		written := 0
		for _, c := range clients {
			if c != nil && !c.ReadOnly && c.write(0, 1) == nil {
				written++
			} else if c != nil {
				t.expect(c.ReadOnly, "%s claimed the volume, and could not write", c.writer.Name)
			}
		}
		t.expect(written <= 1, "%d guests owned the volume at once", written)
		won += written
		for _, c := range clients {
			if c != nil {
				c.goodbye()
			}
		}
	}
	t.expect(won == 150, "only %d of 150 races had a winner", won)
	v.audit("g1")
}

// abandon begins a handshake, and closes the socket after a while, whatever has come of it.
func (v *volume) abandon(export, gateway string, after time.Duration) {
	socket, err := dialFrom(alice, v.t.node(gateway).NBD)
	v.t.must(err)
	time.AfterFunc(after, func() { _ = socket.Close() })
	_, _ = nbd.Open(socket, export)
	time.Sleep(after)
}

// A guest with a cache gives its claims up at every stage. The log must go on remembering it, even past the volume's deletion.
func claimsGivenUp(t *trial) {
	t.up(3, 2)
	for round := range 12 {
		name := fmt.Sprint("v", round)
		v := t.create(name, 1, mib)
		v.own(claimant, "g1").Drop()
		resume := func() {}
		if round%3 == 0 {
			resume = t.between("pause", "resume", t.leader())
		}
		for range 1 + t.random.IntN(4) {
			v.abandon(name+"/one/own/1", t.pick(t.named("gateway")), time.Duration(t.random.Int64N(int64(time.Millisecond)<<t.random.IntN(5))))
		}
		resume()
		v.connect(bob, "g2").shutOut("after the owner had given a handshake up")
		if round%2 == 0 {
			v.connect(claimant, "g2").works("after it had given a handshake up")
			continue
		}
		t.do("volume", "delete", name, "--yes", "--force")
		v = t.create(name, 1, mib)
		v.own(bob, "g2").goodbye()
		v.connect(claimant, "g1").shutOut("to a new volume of the same name, from the old one's cache")
	}
}

func claimOfASharedVolume(t *trial) {
	t.up(3, 2)
	v := t.create("v", 1, mib, "--shared")
	source, target, other := v.connect(claimant, "g1"), v.connect(claimant, "g2"), v.connect(bob, "g2")
	for _, c := range []*client{source, other, source} {
		c.works("on a shared volume that had been claimed")
	}
	v.takeOver(target, claimant, "g2", "as a migration's target")
	other.works("after a migration")
	source.shutOut("after a later connection with its tag had written")
	v.audit("g1")
}
