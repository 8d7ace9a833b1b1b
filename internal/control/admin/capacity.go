package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/dustin/go-humanize"

	"causeway/internal/cluster"
	"causeway/internal/control/capacity"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

var opCapacity = op[CapacityOptions, Capacity]{"capacity", question}

// CapacityOptions say how much to find out.
type CapacityOptions struct {
	// Reclaimable also asks the servers what snapshots and the trash hold. They search their indexes for that, so do not poll with it.
	Reclaimable bool `json:"reclaimable"`
}

// Capacity is the cluster's space. Its bytes count every copy, and go by each server's last report.
type Capacity struct {
	Room
	// Promised is what the volumes would take if they were written in full. It leaves out snapshots and the trash.
	Promised  int64 `json:"promised_bytes"`
	Volumes   int   `json:"volumes"`
	Snapshots int   `json:"snapshots"`
	Trashed   int   `json:"trashed_volumes"`
	// Shards is the part of Used that is archives', in the trash too, and Archives counts those that are not.
	Shards   int64 `json:"archive_bytes,omitempty"`
	Archives int   `json:"archives,omitempty"`
	// Reclaimable is left out unless it was asked for.
	Reclaimable *Reclaimable `json:"reclaimable,omitempty"`
	// RackLossFits means that LossFits holds for every rack.
	RackLossFits bool       `json:"rack_loss_fits"`
	Racks        []RackRoom `json:"racks"`
	// Servers has the fullest first. Unheard names those of them that have not reported to this manager, whose use is unknown.
	Servers []ServerRoom `json:"servers"`
	Unheard []string     `json:"unheard_servers"`
}

// Room is that of some servers.
type Room struct {
	Used     int64 `json:"used_bytes"`
	Capacity int64 `json:"capacity_bytes"`
	// Spare is what moves may still fill: the space below full-percent, on servers that take new copies.
	Spare int64 `json:"spare_bytes"`
	// UseUnknown means that Used leaves out a server whose use is unknown.
	UseUnknown bool `json:"use_unknown,omitempty"`
}

// Full is the share that is used.
func (r Room) Full() float64 { return float64(r.Used) / float64(max(r.Capacity, 1)) }

func (r Room) plus(o Room) Room {
	return Room{r.Used + o.Used, r.Capacity + o.Capacity, r.Spare + o.Spare, r.UseUnknown || o.UseUnknown}
}

// ServerRoom is one server's.
type ServerRoom struct {
	Name string `json:"name"`
	Rack string `json:"rack"`
	Room
	// Free is what clients may still write there before they get ENOSPC. It is left out if the server has not reported.
	Free *int64 `json:"free_bytes,omitempty"`
}

// RackRoom is one rack's.
type RackRoom struct {
	Name    string `json:"name"`
	Servers int    `json:"servers"`
	Room
	// LossFits means that its copies could all be made again in other racks. It takes a server's units to be of one size.
	// If not, there are TooFewRacks, or they are Short of so many bytes, or the use of one of its servers is unknown.
	LossFits    bool  `json:"loss_fits"`
	TooFewRacks bool  `json:"too_few_racks"`
	Short       int64 `json:"short_bytes"`
}

// Reclaimable is the part of the used space that deletions would free, as far as the servers that answered know.
type Reclaimable struct {
	Snapshots int64 `json:"snapshot_bytes"`
	Trash     int64 `json:"trash_bytes"`
	// Partial means that some did not, so there may be more.
	Partial bool `json:"partial"`
}

// Capacity returns the space that is used and promised, and whether the loss of a rack would fit.
func (c *Client) Capacity(ctx context.Context, o CapacityOptions) (Capacity, error) {
	return do(ctx, c, opCapacity, o)
}

func (s *Service) capacity(ctx context.Context, _ Call, o CapacityOptions) (Capacity, error) {
	c := s.measureSpace()
	if !o.Reclaimable {
		return c, nil
	}
	var trash []cluster.VolumeID
	silentCopies, r := 0, new(Reclaimable)
	s.manager.View(func(state *placement.State) {
		for _, v := range state.Trash() {
			trash = append(trash, v.ID)
			for _, u := range state.UnitsOf(v.ID) {
				silentCopies += len(u.Holders())
			}
		}
		r.Trash = archivedInTrash(state)
	})
	r.Snapshots, r.Partial = s.manager.AllSnapshotsSpace(ctx)
	for _, usage := range s.manager.Usage(ctx, trash...) {
		r.Trash += usage.Held
		silentCopies -= usage.Copies
	}
	c.Reclaimable, r.Partial = r, r.Partial || silentCopies > 0
	return c, nil
}

func (s *Service) measureSpace() (c Capacity) {
	var volumes []cluster.VolumeID
	var promised float64
	meanCopy := map[cluster.NodeID]int64{}
	c.Servers, c.Unheard = []ServerRoom{}, []string{}
	s.manager.Inspect(func(e manager.Evidence) {
		for _, n := range e.State.Nodes() {
			if n.Role != cluster.Server || n.Removed {
				continue
			}
			space := spaceOf(e, n)
			if space.UseUnknown {
				c.Unheard = append(c.Unheard, n.Name)
			}
			c.Room, c.Servers = c.plus(space), append(c.Servers, ServerRoom{n.Name, n.Rack, space, freeOn(e, n)})
			shards := shardBytesOn(e, n)
			c.Shards, meanCopy[n.ID] = c.Shards+shards, max(space.Used-shards, 0)/int64(max(1, e.State.Load(n.ID).Copies))
		}
		for v := range e.State.EachVolume() {
			volumes, promised = append(volumes, v.ID), promised+promisedTo(v)
			c.Snapshots += len(e.State.SnapshotsOf(v.ID).IDs(cluster.SnapshotReady))
		}
		c.Volumes = len(volumes)
		for _, a := range e.State.Archives() {
			c.Archives += one(!e.State.ArchiveInTrash(a))
		}
		for _, v := range e.State.Trash() {
			volumes, c.Trashed = append(volumes, v.ID), c.Trashed+1
		}
	})
	c.Promised = int64(min(promised, math.MaxInt64/2))
	slices.SortFunc(c.Servers, func(a, b ServerRoom) int {
		return cmp.Or(cmp.Compare(b.Full(), a.Full()), compareNames(a.Name, b.Name))
	})
	c.judgeRacks(s.lossesOfRacks(volumes, meanCopy))
	s.judgeRacksForShards(&c)
	return c
}

func promisedTo(v *cluster.Volume) float64 { return float64(v.Size) * float64(v.CopyCount()) }

func useUnknown(e manager.Evidence, n *placement.Node) bool {
	report, _ := e.Matrix.Latest(n.ID)
	return report == nil && (e.State.Load(n.ID).Copies+e.State.ShardsOn(n.ID) > 0 || len(e.State.QuarantinedUnits(n.ID)) > 0)
}

func spaceOf(e manager.Evidence, n *placement.Node) Room {
	report, _ := e.Matrix.Latest(n.ID)
	if report == nil {
		return Room{Capacity: n.Capacity, UseUnknown: useUnknown(e, n)}
	}
	said := &report.Status
	space := Room{Used: said.Used, Capacity: cmp.Or(said.Capacity, n.Capacity)}
	if n.Takes() {
		space.Spare = max(0, said.Spare(e.State.Settings().FullPercent))
	}
	return space
}

func freeOn(e manager.Evidence, n *placement.Node) *int64 {
	report, _ := e.Matrix.Latest(n.ID)
	if report == nil || report.Status.Capacity == 0 {
		return nil
	}
	return new(max(0, report.Status.Spare(100)))
}

// lossesOfRacks looks at one volume at a time, so that the log does not wait for them all.
func (s *Service) lossesOfRacks(volumes []cluster.VolumeID, meanCopy map[cluster.NodeID]int64) map[string]capacity.Loss {
	losses := map[string]capacity.Loss{}
	count := func(state *placement.State, copies []cluster.NodeID) {
		var racks [cluster.MaxCopies]string
		for i, id := range copies {
			racks[i] = state.Node(id).Rack
		}
		for i, id := range copies {
			if losses[racks[i]] == nil {
				losses[racks[i]] = capacity.Loss{}
			}
			losses[racks[i]].Add(meanCopy[id], racks[(i+1)%len(racks)], racks[(i+2)%len(racks)])
		}
	}
	for _, id := range volumes {
		s.manager.View(func(state *placement.State) {
			for _, u := range state.UnitsOf(id) {
				count(state, u.Copies())
			}
		})
	}
	return losses
}

func (c *Capacity) judgeRacks(losses map[string]capacity.Loss) {
	racks, unknown := map[string]RackRoom{}, map[string]bool{}
	for _, s := range c.Servers {
		r := racks[s.Rack]
		racks[s.Rack] = RackRoom{Name: s.Rack, Servers: r.Servers + 1, Room: r.plus(s.Room)}
		unknown[s.Rack] = unknown[s.Rack] || slices.Contains(c.Unheard, s.Name)
	}
	c.RackLossFits = true
	c.Racks = each(slices.SortedFunc(maps.Keys(racks), compareNames), func(name string) RackRoom {
		spare := map[string]int64{}
		for other, r := range racks {
			spare[other] = r.Spare
		}
		delete(spare, name)
		r := racks[name]
		short, enoughRacks := losses[name].Shortfall(spare)
		r.Short, r.TooFewRacks, r.LossFits = short, !enoughRacks, enoughRacks && short == 0 && !unknown[name]
		c.RackLossFits = c.RackLossFits && r.LossFits
		return r
	})
}

// warnOfSize tells of a volume that could not be filled even if it were the only one. Promising more than there is, to many, is usual.
func (s *Service) warnOfSize(v *Volume) {
	s.manager.View(func(state *placement.State) {
		var all int64
		for _, n := range state.Nodes() {
			if !n.Removed {
				all += n.Capacity
			}
		}
		if now := state.Volume(v.ID); now != nil && all > 0 && promisedTo(now) > float64(all) {
			v.Warning = fmt.Sprintf("%s can never be filled: %d copies of %s exceed the %s of all the servers, so its writes may get ENOSPC; see `causeway capacity`",
				now.Name, now.CopyCount(), humanize.IBytes(uint64(now.Size)), humanize.IBytes(uint64(all)))
		}
	})
}
