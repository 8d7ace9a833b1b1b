package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"causeway/outside/nbd"
)

var snapshotScenarios = []scenario{
	{"snapshot-prefixes", func(t *trial) { snapshotsArePrefixes(t) }},
	{"snapshot-prefixes-three-copies", func(t *trial) { snapshotsArePrefixes(t, "--copies", "3") }},
	{"snapshot-locked", lockedSnapshot},
	{"snapshot-changed-blocks", changedBlocks},
}

type listedSnapshot struct {
	Name, State, IQN string
	Held             int64 `json:"held_bytes"`
}

func (t *trial) snapshotsOf(volume string) (list []listedSnapshot) {
	t.must(t.lab.Ask(&list, "snapshot", "list", volume))
	return list
}

// image reads the whole of an export that the history does not judge.
func (t *trial) image(export, gateway string) []byte {
	c := (&volume{t: t, name: export}).connect("127.0.0.9", gateway)
	defer c.Disconnect()
	t.expect(c.ReadOnly, "%s is writable", export)
	r := c.unrecorded(nbd.Read, 0, int(c.Size), nil)
	t.expect(r.Err == nil, "a read of %s gave %v", export, r.Err)
	return r.Data
}

// A relay's write number n goes to the unit after the last one's, and through the other gateway.
const relayUnits, relayUnitSize, relayPlaces = 8, 1 << 20, 64

func relayWrite(n int64) (offset int64, data []byte) {
	place := n % relayPlaces
	return place%relayUnits*relayUnitSize + place/relayUnits*blockSize, bytes.Repeat(binary.BigEndian.AppendUint64(nil, uint64(n)), blockSize/8)
}

// prefixIn returns the last write that an image has, and whether it is exactly what the writes up to that one leave.
func prefixIn(image []byte) (last int64, exact bool) {
	for block := range slices.Chunk(image, blockSize) {
		last = max(last, int64(binary.BigEndian.Uint64(block)))
	}
	want := make([]byte, relayUnits*relayUnitSize)
	for n := max(last-relayPlaces, 1); n <= last; n++ {
		offset, data := relayWrite(n)
		copy(want[offset:], data)
	}
	return last, bytes.Equal(image, want)
}

// relay writes until stop is called. Each write begins once the last has been acknowledged.
func (v *volume) relay(acknowledged *atomic.Int64) (stop func()) {
	writers := []*client{v.connect("127.0.0.2", "g1"), v.connect("127.0.0.3", "g2")}
	var over atomic.Bool
	var writing sync.WaitGroup
	writing.Go(func() {
		for n := int64(1); !over.Load(); n++ {
			offset, data := relayWrite(n)
			if err := writers[n%2].unrecorded(nbd.Write, offset, len(data), data).Err; err != nil {
				v.t.fault("write %d gave %v", n, err)
				return
			}
			acknowledged.Store(n)
		}
	})
	return func() {
		over.Store(true)
		writing.Wait()
	}
}

func snapshotsArePrefixes(t *trial, flags ...string) {
	t.up(6, 3)
	v := t.create("a", relayUnits, relayUnitSize, append(flags, "--shared")...)
	t.backUp()
	var acknowledged atomic.Int64
	stop := v.relay(&acknowledged)
	defer stop()
	images, taken := map[string][]byte{}, 0
	take := func() {
		taken++
		name, least := fmt.Sprint("s", taken), acknowledged.Load()
		t.do("snapshot", "create", "a", name)
		most := acknowledged.Load() + 1
		images[name] = t.image("a@"+name, t.pick(t.named("gateway")))
		last, exact := prefixIn(images[name])
		t.expect(exact && least <= last && last <= most, "%s has write %d, and is no prefix of %d to %d writes", name, last, least, most)
		if taken%3 == 0 {
			doomed := fmt.Sprint("s", taken-t.random.IntN(3))
			t.do("snapshot", "delete", "a", doomed, "--yes")
			delete(images, doomed)
		}
	}
	cut := func(a, b string) func() { t.do("lab", "cut", a, b); return t.heal }
	for _, fault := range []func(server string) (undo func()){
		func(server string) func() { return cut(server, "gateways") },
		func(server string) func() { return cut(server, t.leader()) },
		func(server string) func() { return t.between("kill", "start", server) },
		func(server string) func() { return t.between("pause", "resume", server) },
		func(string) func() { return t.between("kill", "start", t.leader()) },
	} {
		primary, _ := v.copies()
		undo := fault(primary)
		take()
		take()
		undo()
		take()
		take()
		t.awaitWhole()
	}
	stop()
	t.expect(t.within(time.Minute, func() bool { return len(t.snapshotsOf("a")) == len(images) }), "the deletions did not end")
	t.restore()
	t.awaitWhole()
	for name, image := range images {
		t.expect(bytes.Equal(t.image("a@"+name, "g3"), image), "%s has changed", name)
	}
}

// A permitted writer wipes a master, and an operator then tries to destroy what is left.
func lockedSnapshot(t *trial) {
	t.up(3, 2)
	t.do("volume", "create", "Reel_1", "--size", "64MiB")
	overNBD := func(export string, flags ...string) []string {
		return append(flags, "-f", "raw", "nbd://"+t.node("g1").NBD+"/"+export)
	}
	t.expectSuccess("the edit", t.qemuIO(overNBD("Reel_1"), "write -P 7 0 32M"))
	t.do("snapshot", "create", "Reel_1", "Mon_1", "--lock", "7d")
	t.expectSuccess("the wipe", t.qemuIO(overNBD("Reel_1"), "write -P 66 0 16M", "write -z -u 16M 48M"))
	t.do("snapshot", "schedule", "Reel_1", "--weekly", "2")
	t.await("a scheduled snapshot", func() bool { return len(t.snapshotsOf("Reel_1")) > 1 })
	t.refused("it would destroy the weekly one unasked", "snapshot", "schedule", "Reel_1", "--daily", "1")
	t.do("snapshot", "schedule", "Reel_1", "--off")

	t.refused("its name is taken", "snapshot", "create", "Reel_1", "Mon_1")
	t.refused("its lock has no unit", "snapshot", "create", "Reel_1", "b", "--lock", "7")
	t.refused("it is locked", "snapshot", "delete", "Reel_1", "Mon_1", "--yes")
	t.refused("it is locked for longer", "snapshot", "lock", "Reel_1", "Mon_1", "--for", "1s")
	t.refused("it has a locked snapshot", "volume", "delete", "Reel_1", "--force", "--now", "--yes")
	t.restart("all")
	t.awaitWhole()

	kept, reads := t.snapshotsOf("Reel_1")[0], []string{"read -P 7 0 32M", "read -P 0 32M 32M"}
	t.expect(kept.Held == 32<<20, "the snapshot holds %d bytes", kept.Held)
	t.expect(strings.Contains(t.do("snapshot", "list", "Reel_1"), "32 MiB"), "the list does not say what it holds")
	t.expectSuccess("a read over NBD", t.qemuIO(overNBD("Reel_1@Mon_1", "-r"), reads...))
	t.expectSuccess("a read over iSCSI", t.qemuIO([]string{"-r", "-f", "raw", "iscsi://" + t.node("g2").ISCSI + "/" + kept.IQN + "/0"}, reads...))
	viewer := (&volume{t: t, name: "Reel_1@Mon_1"}).workstation("viewer")
	t.expectSuccess("a read through attach", t.qemuIO([]string{"-r", "-f", "raw", "nbd+unix:///?socket=" + viewer.socket()}, reads...))
}

// The manual's two tools list what was written and trimmed between two snapshots.
func changedBlocks(t *trial) {
	t.up(3, 2)
	t.do("volume", "create", "a", "--size", "8GiB")
	uri := "nbd://" + t.node("g1").NBD + "/a"
	t.expectSuccess("the first edit", t.qemuIO([]string{"-f", "raw", uri}, "write 0 8M"))
	t.do("snapshot", "create", "a", "monday")
	t.expectSuccess("the second", t.qemuIO([]string{"-f", "raw", uri}, "write 4k 4k", "write -z -u 2M 3M", "write 7G 1M"))
	t.do("snapshot", "create", "a", "tuesday")
	t.expectSuccess("the third", t.qemuIO([]string{"-f", "raw", uri}, "write 0 16M"))

	host, port, _ := strings.Cut(t.node("g1").NBD, ":")
	for _, command := range [][]string{
		{"nbdinfo", "--json", "--map=qemu:dirty-bitmap:monday", uri + "@tuesday"},
		{"qemu-img", "map", "--output=json", "--image-opts",
			"driver=nbd,host=" + host + ",port=" + port + ",export=a@tuesday,x-dirty-bitmap=qemu:dirty-bitmap:monday"},
	} {
		out, err := exec.CommandContext(t.ctx, command[0], command[1:]...).Output()
		var extents []struct {
			Offset, Start, Length, Type int64
			Data                        *bool // QEMU shows what is dirty as having none
		}
		t.expect(err == nil && json.Unmarshal(out, &extents) == nil, "%s gave %v: %s", command[0], err, out)
		var dirty []int64
		for _, e := range extents {
			if e.Type == 1 || e.Data != nil && !*e.Data {
				dirty = append(dirty, e.Offset+e.Start, e.Length)
			}
		}
		t.expect(slices.Equal(dirty, []int64{4096, 4096, 2 << 20, 3 << 20, 7 << 30, 1 << 20}), "%s lists %v", command[0], dirty)
	}
}
