package matrix

import "causeway/internal/cluster"

// Machines lists each machine's servers by Index. Removed servers are left out.
func (m *Matrix) Machines() [][]int { return m.machines }

// Neighbours lists the servers on a server's machine, with itself, by Index.
func (m *Matrix) Neighbours(server *Node) []int { return m.machines[server.machine] }

func (m *Matrix) groupByMachine() {
	m.machines = nil
	numbers := map[cluster.Machine]int{}
	for i, n := range m.sides[Servers] {
		if n.Removed {
			continue
		}
		number, known := numbers[n.Machine()]
		if !known {
			number = len(m.machines)
			numbers[n.Machine()] = number
			m.machines = append(m.machines, nil)
		}
		n.machine = number
		m.machines[number] = append(m.machines[number], i)
	}
}
