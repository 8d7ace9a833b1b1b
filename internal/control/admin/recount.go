package admin

import (
	"context"

	"github.com/dustin/go-humanize"

	"causeway/internal/cluster"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

func (s *Service) setCopies(ctx context.Context, c Call, r recount) (Volume, error) {
	if !s.repeated(c) {
		if err := s.checkFreeSpace(ctx, r); err != nil {
			return Volume{}, err
		}
	}
	return s.commitVolume(ctx, c, placement.Command{SetCopies: &placement.SetCopies{Name: r.Name, Copies: r.Copies}})
}

// checkFreeSpace refuses more copies than would fit. Volumes are thin, so status may still find later that one lacks space.
func (s *Service) checkFreeSpace(ctx context.Context, r recount) error {
	var raised *cluster.Volume
	s.manager.View(func(state *placement.State) {
		v, err := findVolume(state, r.Name)
		valid := err == nil && r.Copies <= cluster.MaxCopies // the log words the other refusals
		if valid && r.Copies > v.CopyCount() && state.HasRacksFor(r.Copies) {
			raised = &v
		}
	})
	if raised == nil {
		return nil
	}
	sizes := s.manager.Usage(ctx, raised.ID)[raised.ID].Units
	var need, space int64
	s.manager.Inspect(func(e manager.Evidence) {
		if e.Planner != nil {
			need, space = e.Planner.FreeSpaceFor(raised.ID, r.Copies, sizes)
		}
	})
	if space < need {
		return errorf(Refused, "a further copy of %s takes %s, and working servers in other racks have space for %s below full-percent: "+
			"add a server, or free some space", r.Name, humanize.IBytes(uint64(need)), humanize.IBytes(uint64(space)))
	}
	return nil
}
