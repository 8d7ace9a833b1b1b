package archives

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

const (
	mib, block = sim.MiB, cluster.BlockSize
	// frame is the longest that playback may wait.
	frame = 42 * time.Millisecond
)

var (
	// wide has four machines to spare for 8+3, and tight has none for 6+3.
	wide  = sim.Shape{Managers: 3, Racks: 5, Servers: 15, Gateways: 2}
	tight = sim.Shape{Managers: 3, Racks: 3, Servers: 9, Gateways: 2}
	// reel ends in part of a row, of a chunk and of a block.
	reel = admin.NewVolume{Size: 19*mib + 5*block + 512, UnitSize: 4 * mib}
)

// film is a story whose volume has known bytes.
type film struct {
	*sim.Story
	image []byte
	// export is its archive's, once it has one.
	export string
	id     cluster.VolumeID
	// detach ends its attach, if it has one.
	detach func()
}

// tell fills all but two chunks and a few blocks. The blocks begin with their offsets.
func tell(t *testing.T, shape sim.Shape, v admin.NewVolume, script func(f *film)) {
	sim.TellOn(t, shape, v, func(s *sim.Story) {
		f := &film{Story: s, image: make([]byte, v.Size), detach: func() {}}
		defer func() { f.detach() }()
		_, _ = rand.NewChaCha8([32]byte{}).Read(f.image)
		for at := 0; at+8 <= len(f.image); at += block {
			binary.BigEndian.PutUint64(f.image[at:], uint64(at))
		}
		clear(f.image[9*mib : 11*mib])
		clear(f.image[2*mib+block : 2*mib+4*block])
		c := s.Connect("w1", "g1")
		s.Must(c.Write(f.image[:9*mib], 0))
		for at := 11 * mib; at < len(f.image); at += 16 * mib {
			s.Must(c.Write(f.image[at:min(at+16*mib, len(f.image))], int64(at)))
		}
		c.Disconnect(s.Context())
		time.Sleep(2 * time.Second) // for every server's report
		script(f)
	})
}

// tellArchived begins with an archive that has no snapshot to fall back on.
func tellArchived(t *testing.T, shape sim.Shape, script func(f *film)) {
	tell(t, shape, reel, func(f *film) {
		f.archive()
		f.Must(f.deleteSnapshot())
		script(f)
	})
}

func (f *film) begin() {
	f.Helper()
	a, err := f.Admin().CreateArchive(f.Context(), admin.NewArchive{Volume: "v", KeepCopies: true})
	f.Must(err)
	f.export = cluster.SnapshotExport("v", a.Name)
	f.View(func(s *placement.State) {
		live, _ := s.VolumeNamed("v").LiveArchive()
		f.id = live.ID
	})
}

func (f *film) archive() {
	f.Helper()
	f.begin()
	f.awaitReady()
}

func (f *film) awaitReady() {
	f.Helper()
	f.Await("the archive", func() bool {
		all, err := f.Admin().Archives(f.Context(), "v")
		return err == nil && all[len(all)-1].State != admin.ArchiveEncoding
	})
	if a := f.listed(); a.State != admin.ArchiveReady {
		f.Fatalf("the archive is %s", a.State)
	}
}

func (f *film) deleteSnapshot() error {
	_, err := f.Admin().DeleteSnapshot(f.Context(), admin.SnapshotRef{Volume: "v", Name: "archived"})
	return err
}

func (f *film) listed() admin.Archive {
	f.Helper()
	all, err := f.Admin().Archives(f.Context(), "v")
	f.Must(err)
	return all[len(all)-1]
}

func (f *film) set() (set *cluster.ShardSet) {
	f.View(func(s *placement.State) { set = s.ShardSet(cluster.SetOf(f.id, 0)) })
	return set
}

// holders names the first set's servers, by shard.
func (f *film) holders() (names []string) {
	set := f.set()
	f.View(func(s *placement.State) { names = s.Names(set.Servers) })
	return names
}

// spread returns holders from as many racks as there are, in the order of their shards. So the first has data.
func (f *film) spread(n int) (names []string) {
	racks := map[string]bool{}
	for _, name := range f.holders() {
		if rack := f.Address(name).Rack; len(names) < n && !racks[rack] {
			names, racks[rack] = append(names, name), true
		}
	}
	return names
}

func (f *film) kill(names ...string) {
	for _, name := range names {
		f.Must(f.Kill(name))
	}
}

func (f *film) start(names ...string) {
	for _, name := range names {
		f.Must(f.Start(name))
	}
}

func (f *film) awaitSpare(spare int) {
	f.Helper()
	f.Await("shards to spare", func() bool { a := f.listed(); return a.Spare == spare && a.Moving == 0 })
}

// shardBytes returns what the running servers say that they store of archives.
func (f *film) shardBytes() int64 {
	f.Helper()
	room, err := f.Admin().Capacity(f.Context(), admin.CapacityOptions{})
	f.Must(err)
	return room.Shards
}

// awaitNoSurplus allows a label for each shard.
func (f *film) awaitNoSurplus() {
	f.Helper()
	a := f.listed()
	f.Await("the replaced shards to go", func() bool { return f.shardBytes() == a.Stored+int64(a.Shards)*block })
}

func (f *film) open(gateway string) *nbdclient.Client {
	f.Helper()
	c, err := f.OpenExport(f.Dial("w2", gateway), f.export)
	f.Must(err)
	return c
}

func (f *film) read(c *nbdclient.Client, offset, length int) error {
	f.Helper()
	data := make([]byte, length)
	err := c.Read(data, int64(offset))
	if err == nil && !bytes.Equal(data, f.image[offset:][:length]) {
		f.Errorf("the %d bytes at %d are wrong", length, offset)
	}
	return err
}

// expectAll reads every byte, in pieces that straddle blocks, chunks and rows.
func (f *film) expectAll(c *nbdclient.Client) {
	f.Helper()
	for at, size := 0, 512; at < len(f.image); at, size = at+size, size*7%(3*mib)+512 {
		f.Must(f.read(c, at, min(size, len(f.image)-at)))
	}
}

func (f *film) expectArchive() {
	f.Helper()
	c := f.open("g2")
	f.expectAll(c)
	c.Disconnect(f.Context())
}

func (f *film) verify() admin.Verification {
	f.Helper()
	v, err := f.Admin().VerifyArchive(f.Context(), admin.ArchiveRef{Volume: "v"}, func(admin.Verification) {})
	f.Must(err)
	return v
}

func (f *film) expectSound() {
	f.Helper()
	if v := f.verify(); !v.Sound {
		f.Errorf("the verification found %+v", v)
	}
}

// rot spoils one block of the volume, in the shard that has it.
func (f *film) rot(offset int) {
	f.Helper()
	_, shard, _ := f.set().Code().Locate(int64(offset))
	server := f.holders()[shard]
	f.Rot(server, f.image[offset:][:block])
	f.Disk(server).DropCache()
}

// play has each client read a frame every 42 ms, from all over the film, while a fault runs. It returns the longest wait.
func (f *film) play(fault func(), clients ...*nbdclient.Client) time.Duration {
	const size = 256 << 10
	waits, stop := make([]time.Duration, len(clients)), make(chan struct{})
	var playing sync.WaitGroup
	for i, c := range clients {
		playing.Go(func() {
			for at := i * 3 * mib; ; at += 5 * size {
				began := time.Now()
				if err := f.read(c, at%(len(f.image)-size), size); err != nil {
					f.Errorf("playback failed: %v", err)
					return
				}
				waits[i] = max(waits[i], time.Since(began))
				select {
				case <-stop:
					return
				case <-time.After(time.Until(began.Add(frame))):
				}
			}
		})
	}
	time.Sleep(time.Second)
	fault()
	close(stop)
	playing.Wait()
	return slices.Max(waits)
}
