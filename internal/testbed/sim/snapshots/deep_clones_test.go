package snapshots

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// deepest is a reader at g1 of a clone that is as deep as may be. Each of its ancestors has written or trimmed a few blocks.
type deepest struct {
	*family
	// line has the exports from the first parent down to the clone.
	line   []string
	client *nbdclient.Client
}

func withDeepest(s *sim.Story) *deepest {
	d := &deepest{family: newFamily(s)}
	volume := "v"
	d.edit(volume, change{0, volumeSize, 'a'})
	for i := range int64(cluster.MaxAncestors) {
		d.line = append(d.line, d.snapshot(volume))
		volume = d.clone(d.line[i])
		d.edit(volume, change{(7*i+1)*block + 5, block, byte('1' + i)}, change{4*sim.MiB + 3*i*block, block, 0})
	}
	d.line = append(d.line, volume)
	var err error
	d.client, err = s.OpenExport(s.Dial("w9", "g1"), volume+"/reader")
	s.Must(err)
	s.Cleanup(d.client.Close)
	d.readBlocks(0, volumeSize)
	return d
}

// readBlocks checks a range block by block, and returns how many reads the servers answered for that.
func (d *deepest) readBlocks(from, to int64) int64 {
	d.Helper()
	before, got := d.Total("causeway_server_reads_total"), make([]byte, block)
	for at := from; at < to; at += block {
		d.Must(d.client.Read(got, at))
		if !bytes.Equal(got, d.images[d.line[cluster.MaxAncestors]][at:][:block]) {
			d.Fatalf("the block at %d is wrong", at)
		}
	}
	return d.Total("causeway_server_reads_total") - before
}

func TestAReadOfADeepCloneAsksOnlyItAndTheAncestorWithTheBlock(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		d := withDeepest(s)
		const blocks = volumeSize / block
		if reads := d.readBlocks(0, volumeSize); reads < blocks || reads > 2*blocks {
			s.Errorf("%d blocks took %d reads", blocks, reads)
		}
	})
}

func TestADeepCloneReadsRightlyAfterItsAncestorsAreWrittenAndRolledBack(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		d := withDeepest(s)
		for _, snapshot := range d.line[:cluster.MaxAncestors] {
			d.edit(refOf(snapshot).Volume, change{0, sim.MiB, 'x'})
			later := d.snapshot(refOf(snapshot).Volume)
			d.readBlocks(0, 64*block)
			d.Must(d.tryDelete(later))
			d.insist(func() error { return d.tryRollBack(snapshot) })
			d.readBlocks(0, 64*block)
		}
	})
}

func TestADeepCloneReadsRightlyAfterAnAncestorIsFlattenedAndTheFirstDeleted(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		d := withDeepest(s)
		d.insist(func() error { return d.tryFlatten(refOf(d.line[1]).Volume) })
		d.Must(d.tryDelete(d.line[0]))
		s.DeleteVolume("v", true)
		d.readBlocks(0, volumeSize)
	})
}

// A write to part of a block fills it in the parent's snapshots too, as a flattening does. No gateway is told of that.
func TestADeepCloneReadsABlockThatItsParentHasFilledThoughTheFirstAncestorFails(t *testing.T) {
	for name, spoil := range map[string]func(s *sim.Story, server string){
		"rotten": func(s *sim.Story, server string) { s.Rot(server, sim.BlockOf('B')) },
		"away":   func(s *sim.Story, server string) { s.Must(s.Kill(server)) },
	} {
		for _, blocks := range []int{1, 2} { // the clone has written the second
			t.Run(fmt.Sprint(name, "/", blocks), func(t *testing.T) {
				tellOfAClone(t, func(s *sim.Story, open opener) {
					s.Write(s.Connect("w1", "g1"), 'B')
					parent := cloneElsewhere(s, "v")
					c := open(cloneElsewhere(s, parent))
					s.Must(s.BeginWrite(c, block, block, 'c')())
					s.Expect(c, 'B')
					writer, err := s.OpenExport(s.Dial("w3", "g2"), parent+"/w")
					s.Must(err)
					s.Cleanup(writer.Close)
					s.Must(s.BeginWrite(writer, 0, 512, 'p')())
					s.Restart(s.A, s.B)
					s.Whole()
					spoil(s, s.A)
					spoil(s, s.B)
					s.Within(100*time.Millisecond, "the read", func() {
						expectBytes(s, c, 0, slices.Concat(sim.BlockOf('B'), sim.BlockOf('c'))[:blocks*block])
					})
				})
			})
		}
	}
}
