package wire

import "causeway/internal/cluster"

// Clients asks a gateway who has a volume open there. The answer lists their identities.
type Clients struct{ Volume cluster.VolumeID }

// Usage asks a server how many bytes it stores of some units. The answer has a number for each.
type Usage struct{ Units []cluster.UnitID }
