package manager

import (
	"fmt"

	"causeway/internal/control/placement"
)

// machine is the placement state as the log sees it.
type machine struct{ *Manager }

func (m machine) Apply(entry []byte) any {
	c, err := placement.Decode(entry)
	if err != nil {
		// To skip the entry would leave this manager with another state than the rest.
		panic(fmt.Sprintf("manager: cannot read a committed command: %v", err))
	}
	m.stateMu.Lock()
	before := m.state.Epoch()
	result := m.state.Apply(c)
	m.stateMu.Unlock()
	if result.Epoch != before {
		m.noteChange()
	}
	return result
}

func (m machine) Snapshot() (b []byte) {
	m.View(func(s *placement.State) { b = s.Snapshot() })
	return b
}

func (m machine) Restore(snapshot []byte) error {
	defer m.noteChange()
	m.stateMu.Lock()
	defer m.stateMu.Unlock()
	return m.state.Restore(snapshot)
}
