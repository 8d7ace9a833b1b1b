package route

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"causeway/internal/cluster"
)

// sortedAtOnce is the ring order as every release defines it. Nodes of two releases must agree on
// who is whose buddy.
func sortedAtOnce(nodes map[string]cluster.Address) (names []string) {
	machines := map[cluster.Machine][]string{}
	names = slices.Sorted(maps.Keys(nodes))
	for _, name := range names {
		machines[nodes[name].Machine()] = append(machines[nodes[name].Machine()], name)
	}
	angles := map[string]uint64{}
	for _, together := range machines {
		sum := sha256.Sum256([]byte(together[0]))
		for i, name := range together {
			angles[name] = binary.BigEndian.Uint64(sum[:]) + uint64(i)*(math.MaxUint64/uint64(len(together)))
		}
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(angles[a], angles[b]) })
	return names
}

func TestTheRingDoesNotDependOnTheOrderOfJoins(t *testing.T) {
	roles := []cluster.Role{cluster.Manager, cluster.Server, cluster.Gateway}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		anyName := func() string { return fmt.Sprint("n", random.IntN(40)) }
		f, nodes := NewFleet(nil), map[string]cluster.Address{}
		for step := range 200 {
			batch := make([]cluster.Address, random.IntN(4))
			for i := range batch {
				batch[i].Name, batch[i].Role = anyName(), roles[random.IntN(len(roles))]
				batch[i].MachineName = []string{"", "h1", "h2", "h3"}[random.IntN(4)]
				nodes[batch[i].Name] = batch[i]
			}
			f.Add(batch...)
			if gone := anyName(); random.IntN(2) == 0 {
				f.Remove(gone)
				delete(nodes, gone)
			}

			names := sortedAtOnce(nodes)
			if !slices.Equal(f.Names(), names) {
				t.Fatalf("seed %d, step %d: the order is %v, want %v", seed, step, f.Names(), names)
			}
			for _, role := range roles {
				ring := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return nodes[name].Role != role })
				if !slices.Equal(f.rings[role], ring) {
					t.Fatalf("seed %d, step %d: the %s ring is %v, want %v", seed, step, role, f.rings[role], ring)
				}
			}
		}
	}
}
