package cluster

// Tenure says who may write to a volume, until the next one. gateway/informed.go has its use.
type Tenure struct {
	_ struct{} `cbor:",toarray"`
	// Shared means that many may. Otherwise only the generation Owner may, and if that is zero, nobody.
	Shared bool
	Owner  Generation
	// Fence shuts out the earlier writers whose writes may still be on their way.
	Fence Generation
}
