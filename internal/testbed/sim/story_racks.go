package sim

import "time"

// Rerack restarts a server in another rack, and gives it the time to be let in or refused.
func (s *Story) Rerack(name, rack string) {
	s.Helper()
	s.Must(s.Kill(name))
	s.mu.Lock()
	s.nodes[name].Rack = rack
	s.mu.Unlock()
	s.Must(s.Start(name))
	time.Sleep(5 * time.Second)
}
