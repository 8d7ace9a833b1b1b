package manager

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

func TestADropThatCannotAskAgainGivesUpOnlyADeputyThatStaysSilent(t *testing.T) {
	for name, c := range map[string]struct {
		silentFor        time.Duration
		patient          bool
		granted, isNamed bool
	}{
		"a prompt deputy":                {granted: true, isNamed: true},
		"a late deputy":                  {silentFor: 200 * time.Millisecond, granted: true, isNamed: true},
		"a late deputy, and time to ask": {silentFor: 200 * time.Millisecond, patient: true},
		"a silent deputy":                {silentFor: time.Minute, granted: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(f *fleet) {
				f.create("v", 1)
				var u cluster.Unit
				var asker, lost string
				var deputy cluster.Node
				f.leader().View(func(s *placement.State) {
					u = s.UnitsOf(s.VolumeNamed("v").ID)[0].Unit
					asker, lost = s.Name(u.Primary), s.Name(u.Secondary)
					for _, n := range s.Nodes() {
						if n.Role == cluster.Server && !s.InRack(u.Copies(), n.Rack) {
							deputy = n.Node
						}
					}
				})
				f.crash(lost)
				time.Sleep(10 * time.Second) // for its verdict, after which no prober's time covers the ping
				f.net.Delay(deputy.Name, c.silentFor/2)
				changed, err := f.nodes[asker].Change(f.t.Context(), wire.Change{Kind: wire.Degrade, Cause: wire.Unreachable, Partner: u.Secondary,
					Claims: []wire.Claim{{Unit: u.ID, Epoch: u.Epoch, Deputy: deputy.ID, Patient: c.patient}}})
				granted := len(changed.Units) == 1 && changed.Units[0].Degraded
				if isNamed := granted && changed.Units[0].DeputyIs(deputy.ID); err != nil || granted != c.granted || isNamed != c.isNamed {
					f.t.Errorf("granted: %v, with the deputy: %v, error: %v", granted, isNamed, err)
				}
			})
		})
	}
}
