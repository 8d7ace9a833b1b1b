package sim

import (
	"encoding/json"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
)

var Bob = cluster.Credential{Identity: cluster.Identity{Name: "bob", Role: cluster.Admin}, Serial: "b0b0123456789abcdef"}

// AsBob makes a call at one manager, as its HTTP port would.
func (s *Story) AsBob(manager, op, args string) admin.Reply {
	s.Helper()
	service := s.Process(manager).Service
	reply, err := service.Call(s.Context(), admin.Call{Op: op, Args: json.RawMessage(args), Operator: Bob.Name, Credential: Bob})
	s.Must(err)
	return reply
}

func (s *Story) ExpectCode(reply admin.Reply, want admin.Code) {
	s.Helper()
	if reply.Error == nil || reply.Error.Code != want {
		s.Errorf("got %+v and %d bytes, want the code %s", reply.Error, len(reply.Result), want)
	}
}

func (s *Story) CutBetween(on bool, some, others []string) {
	for _, a := range some {
		for _, b := range others {
			s.Must(s.Cut([][2]string{{a, b}, {b, a}}, on))
		}
	}
}

// CompareCounts holds the counts of unavailable units against a steady pattern. A client
// that the graph shuts out must show in them, and nothing may if every node reaches every other.
func (s *Story) CompareCounts(g Graph, clients []*SteadyClient, shutOut func(*SteadyClient) bool) {
	volumes, err := s.Admin().Volumes(s.Context())
	s.Must(err)
	connected := len(g.reached(g.Nodes[0])) == len(g.Nodes)
	for _, v := range volumes {
		c := clients[slices.IndexFunc(clients, func(c *SteadyClient) bool { return c.Volume == v.Name })]
		if shutOut(c) && v.Units.Unavailable == 0 {
			s.Errorf("%s has no unit unavailable, and cannot be served through %v", v.Name, c.Gateways)
		} else if connected && v.Units.Unavailable > 0 {
			s.Errorf("the counts of %s are %+v, though every node reaches every other: %+v", v.Name, v.Units, s.Status().Outages)
		}
	}
}

func (s *Story) Process(name string) Process {
	s.mu.Lock()
	defer s.mu.Unlock()
	return *s.nodes[name].running
}
