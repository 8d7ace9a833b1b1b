package aimed

import "sync"

// harm is what a round has done so far. The operation, the fault and the bystander share it.
type harm struct {
	mu               sync.Mutex
	touched, swapped []string
	marooned         string
}

func (h *harm) touch(nodes ...string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.touched = union(h.touched, nodes)
}

func (h *harm) count() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.touched)
}

func (h *harm) touchedAll(nodes []string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(union(h.touched, nodes)) == len(h.touched)
}

func (h *harm) takeDisk(server string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.swapped = union(h.swapped, []string{server})
}

func (h *harm) disksTaken() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.swapped
}

func (h *harm) maroon(gateway string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.marooned = gateway
}

func (h *harm) maroonedGateway() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.marooned
}
