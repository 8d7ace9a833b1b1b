package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/nbdclient"
)

// ledger writes each block of the one-unit volume "v" once, and records which writes were acknowledged.
type ledger struct {
	*rig
	client *nbdclient.Client

	mu    sync.Mutex
	next  int
	acked []int
}

func newLedger(r *rig) *ledger {
	r.create(admin.NewVolume{Name: "v", Size: 1 << 30, UnitSize: 1 << 30})
	return &ledger{rig: r, client: r.connect(0, "v")}
}

func (l *ledger) write() error {
	l.mu.Lock()
	block := l.next
	l.next++
	l.mu.Unlock()
	if err := l.client.Write(stamp("ledger", block), int64(block)*cluster.BlockSize); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.acked = append(l.acked, block)
	return nil
}

func (l *ledger) count() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.acked)
}

// crashWhileWriting kills every server with writes in flight.
func (l *ledger) crashWhileWriting() {
	var writers sync.WaitGroup
	goal := l.count() + 300
	for range 8 {
		writers.Go(func() {
			for l.write() == nil {
				continue
			}
		})
	}
	l.until("writes to be acknowledged", func() bool { return l.count() >= goal })
	l.must(l.Lab.Kill("servers"))
	l.client.Close()
	writers.Wait()
}

// audit checks P1 from the disks and the log, and returns the servers that hold every acknowledged write.
func (l *ledger) audit() []string {
	unit, id := l.units("v")[0], l.unitID("v", 0)
	holders := unit.Copies
	if unit.Deputy != "" {
		holders = holders[:1]
		l.auditDeputy(unit, id)
	} else if unit.Degraded {
		holders = holders[:1]
		if !slices.ContainsFunc(l.decisions(), func(d admin.Decision) bool {
			return d.Action == string(placement.ActionDegrade) && slices.ContainsFunc(d.Changes, func(c admin.Change) bool {
				return c.ID == id && c.Degraded && c.Copies[0] == holders[0]
			})
		}) {
			l.Fatalf("%s holds the only copy, and the log has no approval for that", holders[0])
		}
	} else if l.node(holders[0]).Rack == l.node(holders[1]).Rack {
		l.Fatalf("%v are in one rack", holders)
	}
	l.must(l.target.InspectDisks(func(disks chaos.Disks) error {
		got := make([]byte, cluster.BlockSize)
		for _, server := range holders {
			for _, block := range l.acked {
				if err := disks[server].Read(id, int64(block)*cluster.BlockSize, got); err != nil || !bytes.Equal(got, stamp("ledger", block)) {
					return fmt.Errorf("block %d was acknowledged and is not on the disk of %s (read error: %v)", block, server, err)
				}
			}
		}
		return nil
	}))
	return holders
}

// auditDeputy checks that each acknowledged write is in a second rack: on the dropped copy's disk, or in the deputy's log.
func (l *ledger) auditDeputy(unit admin.Unit, id cluster.UnitID) {
	if l.node(unit.Deputy).Rack == l.node(unit.Copies[0]).Rack {
		l.Fatalf("%s and its deputy %s are in one rack", unit.Copies[0], unit.Deputy)
	}
	files, err := filepath.Glob(filepath.Join(l.node(unit.Deputy).Dir, "deputy-*"))
	l.must(err)
	var logged []byte
	for _, file := range files {
		content, err := os.ReadFile(file)
		l.must(err)
		logged = append(logged, content...)
	}
	l.must(l.target.InspectDisks(func(disks chaos.Disks) error {
		got := make([]byte, cluster.BlockSize)
		for _, block := range l.acked {
			err, want := disks[unit.Copies[1]].Read(id, int64(block)*cluster.BlockSize, got), stamp("ledger", block)
			if (err != nil || !bytes.Equal(got, want)) && !bytes.Contains(logged, want) {
				return fmt.Errorf("block %d was acknowledged and is only on %s (read error: %v)", block, unit.Copies[0], err)
			}
		}
		return nil
	}))
}

// resume starts the servers again, and checks that a client reads every acknowledged write.
func (l *ledger) resume() {
	l.restart("servers")
	l.calm()
	l.client = l.connect(1, "v")
	got := make([]byte, cluster.BlockSize)
	for _, block := range l.acked {
		if l.must(l.client.Read(got, int64(block)*cluster.BlockSize)); !bytes.Equal(got, stamp("ledger", block)) {
			l.Fatalf("block %d was acknowledged and is lost", block)
		}
	}
}

func TestP1AcknowledgedWritesAreInTwoRacksOrApproved(t *testing.T) {
	l := newLedger(newRig(t))
	l.crashWhileWriting()
	l.audit()
	l.resume()

	secondary := l.units("v")[0].Copies[1]
	l.must(l.Lab.Kill(secondary))
	l.crashWhileWriting()
	if holders := l.audit(); slices.Contains(holders, secondary) {
		t.Fatalf("the log counts %s, which missed writes, as current", secondary)
	}
	l.resume()
	l.must(l.target.CompareCopies(t.Context()))
}

func TestP1NoWriteIsAcknowledgedOnOneCopyWithoutTheLog(t *testing.T) {
	l := newLedger(newRig(t))
	l.must(l.write())
	l.calm()
	secondary := l.units("v")[0].Copies[1]
	// Managers that had all restarted would also wait to hear the secondary.
	l.must(l.Lab.Pause("managers"))
	l.must(l.write())
	l.must(l.Lab.Pause(secondary))
	if err := l.write(); !errors.Is(err, nbd.EIO) {
		t.Fatalf("a write with no secondary and no manager gave %v, want EIO", err)
	}
	l.must(l.Lab.Resume("managers"))
	l.await("an approval", func(s admin.Status) bool { return l.write() == nil && s.Units.Degraded == 1 })
	if holders := l.audit(); slices.Contains(holders, secondary) {
		t.Fatalf("the log counts %s, which missed writes, as current", secondary)
	}
}

func TestKillingAnyOneNodeLosesNothing(t *testing.T) {
	t.Parallel()
	for name, victim := range map[string]func(*rig) string{
		"leader": func(r *rig) string { return r.calm().Leader },
		"follower": func(r *rig) string {
			leader := r.calm().Leader
			return slices.DeleteFunc([]string{"m1", "m2"}, func(m string) bool { return m == leader })[0]
		},
		"server":  func(r *rig) string { return r.units("v")[0].Copies[0] },
		"gateway": func(*rig) string { return "g2" },
	} {
		t.Run(name, func(t *testing.T) {
			tr := newRig(t).startTraffic("v", 12)
			killed := victim(tr.rig)
			others := slices.DeleteFunc([]string{"g1", "g2", "g3"}, func(g string) bool { return g == killed })
			tr.causeway("lab", "kill", killed)
			tr.flowing(others...)
			tr.await("a leader", func(s admin.Status) bool { return s.Leader != killed })
			tr.flowing(others...)
			tr.restart(killed)
			tr.calm()
			tr.flowing()
			tr.faultless(others...)
			tr.check()
		})
	}
}
