package placement

import (
	"fmt"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// SetCopies changes how many copies a volume asks for. The leader then adds or removes them, unit by unit.
type SetCopies struct {
	Name   string
	Copies int
}

// storedCopies checks a number of copies, and returns it as cluster.Volume keeps it.
func storedCopies(n int) (int, error) {
	switch {
	case n < cluster.MinCopies || n > cluster.MaxCopies:
		return 0, fmt.Errorf("a volume's number of copies cannot be %d: choose %d to %d", n, cluster.MinCopies, cluster.MaxCopies)
	case n == cluster.MinCopies:
		return 0, nil
	}
	return n, nil
}

// needsRacks refuses a number of copies that the working servers cannot keep apart.
func (s *State) needsRacks(volume string, copies int) error {
	racks := map[string]bool{}
	for _, n := range s.p.Nodes {
		if n.Takes() {
			racks[n.Rack] = true
		}
	}
	if len(racks) >= copies {
		return nil
	}
	return fmt.Errorf("volume %s needs working servers in %s racks: start more, or see `causeway status` for what keeps them out",
		volume, [cluster.MaxCopies + 1]string{2: "two", 3: "three"}[copies])
}

func (t *txn) setCopies(c *SetCopies) error {
	v, err := t.volume(c.Name)
	if err != nil {
		return err
	}
	t.result.Volume = v.Volume
	stored, err := storedCopies(c.Copies)
	if err != nil || stored == v.Copies {
		return err
	}
	if stored > v.Copies {
		if err := t.needsRacks(v.Name, c.Copies); err != nil {
			return err
		}
	}
	v.Copies = stored
	t.decideVolume(v, ActionCopies, fact.Fact{Kind: fact.CopiesSet, Value: fmt.Sprint(c.Copies)})
	return nil
}
