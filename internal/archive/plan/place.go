package plan

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
)

// The rule: a machine has at most one shard of a set, and a rack at most cluster.Parity. Each shard goes
// to a rack with the fewest, so that a rack has no more than its even share wherever the machines allow that.

// spread has the servers that count against the rule for some of a set's shards.
type spread []*server

func (p spread) inRack(rack int) (count int) {
	for _, s := range p {
		if s.rack == rack {
			count++
		}
	}
	return count
}

func (p spread) admits(s *server) bool {
	return p.inRack(s.rack) < cluster.Parity && !slices.ContainsFunc(p, func(o *server) bool { return o.machine == s.machine })
}

// spreadWithout counts a set's other shards, each where it will be once any move has ended.
// If that move is given up, the rule may be broken, and a later one mends that.
func (f *Fleet) spreadWithout(set *cluster.ShardSet, shard int) (p spread) {
	for i, id := range set.Servers {
		move, _ := set.MoveOf(i)
		if s := f.server(cmp.Or(move.Server, id)); i != shard && s != nil && !s.DiskLost {
			p = append(p, s)
		}
	}
	return p
}

// spare returns a server's room below full-percent that no shard is promised.
func (f *Fleet) spare(s *server) int64 { return s.Status.Spare(f.Settings.FullPercent) - s.reserved }

// fullness is a server's share in use, with some more bytes.
func (s *server) fullness(more int64) float64 {
	return float64(s.Status.Used+s.reserved+more) / float64(max(s.Status.Capacity, 1))
}

func (s *server) takes() bool { return s != nil && s.Takes && s.works() }

// choose returns the emptiest server that may have another shard, of the racks with the fewest. It returns nil if there is none.
func (f *Fleet) choose(p spread, bytes int64, unless func(*server) bool) (best *server) {
	fewest := cluster.Parity - 1
	fits := func(s *server) bool {
		return f.spare(s) >= bytes+cluster.ChunkSize && p.admits(s) && (unless == nil || !unless(s))
	}
	for rack, servers := range f.racks {
		count := p.inRack(rack)
		if count > fewest {
			continue
		}
		if i := slices.IndexFunc(servers, fits); i >= 0 && (best == nil || count < fewest || servers[i].fullness(bytes) < best.fullness(bytes)) {
			best, fewest = servers[i], count
		}
	}
	return best
}

// places returns how many shards of one set some servers could have, up to cluster.MaxShards.
func (f *Fleet) places(counts func(*server) bool) int {
	var p spread
	for _, s := range f.servers {
		if s != nil && len(p) < cluster.MaxShards && counts(s) && p.admits(s) {
			p = append(p, s)
		}
	}
	return len(p)
}

// Allows returns why the servers that take new copies cannot hold a set of a code, if so.
func (f *Fleet) Allows(c cluster.Code) error {
	places := f.places((*server).takes)
	if places >= c.Shards() {
		return nil
	}
	advice := "add machines"
	if f.places(func(*server) bool { return true }) >= c.Shards() {
		advice = "bring back the servers that are down, draining or in maintenance"
	}
	return fmt.Errorf("the code %v needs %d machines, with at most %d counted in a rack, and the servers that take new data are on %d such: %s",
		c, c.Shards(), cluster.Parity, places, advice)
}

// Load is what a new set is expected to store.
type Load struct {
	Data int64
	// Parity is the size of each such shard. If it is too low, the rows are taken to be full.
	Parity int64
}

// stored returns the bytes that all the shards take.
func (l Load) stored(c cluster.Code) int64 {
	k := int64(c.Data())
	return l.Data + max(l.Parity, (l.Data+k-1)/k)*cluster.Parity
}

// Place chooses the servers of a new archive's sets, and reserves their room.
func (f *Fleet) Place(c cluster.Code, loads []Load) ([]*cluster.ShardSet, error) {
	if err := f.Allows(c); err != nil {
		return nil, err
	}
	var needs, spare int64
	for _, l := range loads {
		needs += l.stored(c)
	}
	for _, s := range f.servers {
		if s.takes() {
			spare += max(f.spare(s), 0)
		}
	}
	sets := make([]*cluster.ShardSet, len(loads))
	for i, l := range loads {
		set := &cluster.ShardSet{Data: l.Data, Stored: l.stored(c)}
		var p spread
		for range c.Shards() {
			s := f.choose(p, set.Room(), nil)
			if s == nil {
				return nil, f.errNoRoom(c, needs, spare)
			}
			p, set.Servers = append(p, s), append(set.Servers, s.ID)
			f.reserve(s, max(set.Room(), cluster.BlockSize)) // so that the empty sets are spread too
		}
		sets[i] = set
	}
	return sets, nil
}

func (f *Fleet) errNoRoom(c cluster.Code, needs, spare int64) error {
	why := fmt.Sprintf("the servers have %s", humanize.IBytes(uint64(spare)))
	if spare > needs {
		why += fmt.Sprintf(", but not spread over %s", words.Count(c.Shards(), "machine"))
	}
	return fmt.Errorf("the archive needs about %s below full-percent (%d%%), and %s: free some space, or add servers; see `causeway capacity`",
		humanize.IBytes(uint64(needs)), f.Settings.FullPercent, why)
}

// CanDoWithout reports whether the sets of a code would still have places, if some servers were drained too.
func (f *Fleet) CanDoWithout(c cluster.Code, drained []cluster.NodeID) bool {
	stays := func(s *server) bool { return !s.Draining && !s.DiskLost && !slices.Contains(drained, s.ID) }
	return f.places(stays) >= c.Shards()
}
