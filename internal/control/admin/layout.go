package admin

import (
	"context"

	"causeway/internal/base/quantity"
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// NoStripe is the Stripe that asks for none.
const NoStripe = placement.NoStripe

// Striping says how a volume's bytes are dealt to its units. An answer leaves it out if each unit is one range of the volume.
type Striping struct {
	// Stripe is the run of bytes that goes to one unit before the next has its turn. In a command, -1 means none.
	Stripe int64 `json:"stripe,omitempty"`
	// StripeWidth is how many units take turns.
	StripeWidth int `json:"stripe_width,omitempty"`
}

func stripingOf(s cluster.Stripe) Striping { return Striping{s.Run, s.Width} }

func (s *Service) chooseLayout(size, unitSize int64, striping Striping) (layout cluster.Layout, err error) {
	asked := cluster.Layout{UnitSize: unitSize, Stripe: cluster.Stripe{Run: striping.Stripe, Width: striping.StripeWidth}}
	s.manager.View(func(state *placement.State) { layout, err = state.ChooseLayout(size, asked) })
	return layout, err
}

// recoverVolume takes no default for granted. The data shows nothing of its layout, and a wrong one serves the wrong bytes.
func (s *Service) recoverVolume(ctx context.Context, c Call, r Recovery) (Volume, error) {
	unstated := r.UnitSize == 0 || r.Stripe == 0
	if unstated && !s.repeated(c) { // an earlier release may have taken it
		var now, before cluster.Layout
		s.manager.View(func(state *placement.State) { now, before = state.UsualLayouts(r.Size) })
		return Volume{}, errorf(Invalid, "state the volume's layout too. If it was created with this size and neither flag, on servers like today's, "+
			"that is `--unit-size %s --stripe %s`, or by a release without stripes `--unit-size %s --stripe none` (\"stripe\": -1)",
			quantity.ExactSize(now.UnitSize), quantity.ExactSize(now.Run), quantity.ExactSize(before.UnitSize))
	}
	layout, err := s.chooseLayout(r.Size, r.UnitSize, r.Striping)
	if err != nil {
		return Volume{}, err
	}
	sizes := &placement.StateSizes{Name: r.Name, Size: r.Size, UnitSize: layout.UnitSize, Stripe: layout.Stripe, Shared: r.Shared, Rename: r.As}
	if !s.repeated(c) {
		sizes.Orphan, err = s.findOrphan(ctx, r)
		if err != nil {
			return Volume{}, err
		}
		sizes.Parent, err = s.statedParent(r, sizes.Orphan != nil)
		if err != nil {
			return Volume{}, err
		}
	}
	return s.commitVolume(ctx, c, placement.Command{StateSizes: sizes})
}

// statedParent refuses to recover a clone without a word on its parent.
func (s *Service) statedParent(r Recovery, isOrphan bool) (cluster.Parent, error) {
	var isClone bool
	s.manager.View(func(state *placement.State) { isClone = isOrphan || state.LacksParent(r.Name) })
	volume, name, _ := cluster.SplitExport(r.Parent)
	switch {
	case r.Parent == "lost", r.Parent == "" && !isClone:
		return cluster.Parent{}, nil
	case !isClone:
		return cluster.Parent{}, errorf(Refused, "no restore has found %s to be a clone that lacks its parent: leave --parent out", r.Name)
	case volume == "" || name == "":
		return cluster.Parent{}, errorf(Invalid, "%s is a clone: recover its parent first, and add `--parent VOLUME@SNAPSHOT`. "+
			"If that snapshot is gone, add `--parent lost`, and what the clone has not written gives I/O errors", r.Name)
	}
	parent, snapshot, err := s.findExport(SnapshotRef{Volume: volume, Name: name})
	return cluster.Parent{Volume: parent.volume.ID, Snapshot: snapshot.ID}, err
}
