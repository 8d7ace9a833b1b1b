package admin

import (
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

func (s *Service) chooseLayout(size int64, asked cluster.Layout) (layout cluster.Layout, err error) {
	s.manager.View(func(state *placement.State) { layout, err = state.ChooseLayout(size, asked) })
	return layout, err
}
