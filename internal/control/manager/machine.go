package manager

import (
	"causeway/internal/control/placement"
)

// machine is the placement state as the log sees it.
type machine struct{ *Manager }

func (m machine) Foresee(entry []byte) {
	m.replay.Foresee(entry)
	m.shadow.follow(func(s *shadow) { s.replay.Foresee(entry) })
}

func (m machine) Apply(index uint64, entry []byte) (any, error) {
	c, err := placement.Decode(entry)
	if err != nil {
		return nil, err // to skip the entry would leave this manager with another state than the rest
	}
	m.stateMu.Lock()
	before := m.state.Epoch()
	result, err := m.replay.Apply(index, c)
	m.shadow.follow(func(s *shadow) { s.apply(index, entry) })
	changed, level := m.state.Epoch() != before, m.state.ServingLevel()
	m.stateMu.Unlock()
	if err == nil {
		err = m.cfg.Link.Release().CheckLevel(m.cfg.Self.Name, level)
	}
	if changed {
		m.noteChange()
	}
	return result, err
}

func (m machine) Format() (format byte) {
	m.View(func(s *placement.State) { format = s.Format() })
	return format
}

// Freeze leaves the work to the shadow, which does it between the same two entries.
func (m machine) Freeze() func() []byte {
	var snapshot func() []byte
	m.shadow.follow(func(s *shadow) { snapshot = s.state.Freeze() })
	return func() []byte {
		m.shadow.catchUp()
		return snapshot()
	}
}

func (m machine) Restore(index uint64, snapshot []byte) error {
	defer m.noteChange()
	m.stateMu.Lock()
	defer m.stateMu.Unlock()
	m.shadow.follow(func(s *shadow) { _ = s.replay.Restore(index, snapshot) }) // an error is also this one's, and stops the manager
	return m.replay.Restore(index, snapshot)
}
