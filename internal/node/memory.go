package node

// mostForRequests lets a disk of 3 GB/s have a queue of a sixth of a second.
const mostForRequests = 2 << 30

// memoryShares divides a server's memory setting. What it leaves is for the index and for garbage.
type memoryShares struct {
	// requests is as in link.Config.Memory, of which the links use about half.
	requests, readAhead, checksums int64
}

func shareMemory(memory int64) memoryShares {
	requests := min(memory, mostForRequests)
	return memoryShares{requests: requests, readAhead: requests / 16, checksums: requests/8 + (memory-requests)/4*3}
}
