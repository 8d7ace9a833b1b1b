package cluster

// PendingReplicas are the learners that a unit's primary may have asked the log to count. Every current copy stores them.
// A value is never changed. See replica/pending_replicas.go.
type PendingReplicas struct {
	// Epoch is the unit's epoch when the primary named them.
	Epoch Epoch
	// Servers has at most MaxCopies: the stale copies, and a move's target.
	Servers []NodeID
}
