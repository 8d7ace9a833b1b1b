package cluster

// GroupPrefix marks an entry of an access list as a group's name. No client's name begins with it.
const GroupPrefix = "@"

// GivenLists are a volume's access lists as an operator gave them, with groups by their names.
type GivenLists struct{ Readers, Writers []string }

// AccessGroup is a named set of clients' names and networks.
type AccessGroup struct {
	Name    string
	Members []string // sorted
	Changed Epoch
}

// AccessGroups are all the cluster's groups.
type AccessGroups struct {
	All []AccessGroup `cbor:",omitempty"` // sorted by name
	// Unseen is as in a volume's Dates.
	Unseen []Unseen `cbor:",omitempty"`
}

// GivenLists returns the volume's lists as an operator gave them.
func (v *Volume) GivenLists() GivenLists {
	if v.Given != nil {
		return *v.Given
	}
	return GivenLists{v.Readers, v.Writers}
}
